//! The log format and destination.

use std::{
    fmt,
    io::{self, IsTerminal, Write},
    mem::ManuallyDrop,
    sync::OnceLock,
};

use kiroa_node::LogWriter;
use kiroa_types::NodeId;
use tracing::{Event, Subscriber};
use tracing_subscriber::{
    EnvFilter,
    fmt::{FmtContext, FormatEvent, FormatFields, format::Writer},
    registry::LookupSpan,
};

/// Adds the node's name to each line, because the nodes of `kiroa up` share one standard error.
/// A span cannot do that: every thread and task would have to enter it.
struct NodeFormat<F> {
    node: Option<NodeId>,
    is_json: bool,
    inner: F,
}

impl<S, N, F> FormatEvent<S, N> for NodeFormat<F>
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
    F: FormatEvent<S, N>,
{
    fn format_event(
        &self,
        context: &FmtContext<'_, S, N>,
        mut writer: Writer<'_>,
        event: &Event<'_>,
    ) -> fmt::Result {
        match self.node {
            Some(node) if self.is_json => {
                let mut object = String::new();
                (self.inner).format_event(context, Writer::new(&mut object), event)?;
                let members = object.trim_start_matches('{');
                return write!(writer, r#"{{"node":"{node}",{members}"#);
            }
            Some(node) => write!(writer, "{node:13} ")?,
            None => {}
        }
        self.inner.format_event(context, writer, event)
    }
}

/// The queue in front of standard error, in a process that must never wait for its log.
static LOG_WRITER: OnceLock<LogWriter> = OnceLock::new();

/// Sends logs to standard error, at `default_level` unless `KIROA_LOG` is set. With `is_lossy`,
/// lines are dropped rather than delay their thread.
pub(crate) fn initialize_logging(
    is_json: bool,
    default_level: &str,
    node: Option<NodeId>,
    is_lossy: bool,
) -> io::Result<()> {
    let filter =
        EnvFilter::try_from_env("KIROA_LOG").unwrap_or_else(|_| EnvFilter::new(default_level));
    if is_lossy {
        LOG_WRITER.set(LogWriter::start(io::stderr())?).ok();
    }
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(io::stderr().is_terminal())
        .log_internal_errors(false)
        .with_writer(open_destination);
    match is_json {
        true => builder
            .json()
            .map_event_format(|inner| NodeFormat {
                node,
                is_json,
                inner,
            })
            .init(),
        false => builder
            .map_event_format(|inner| NodeFormat {
                node,
                is_json,
                inner,
            })
            .init(),
    }
    Ok(())
}

fn open_destination() -> Box<dyn Write> {
    match LOG_WRITER.get() {
        Some(writer) => Box::new(writer.clone()),
        None => Box::new(io::stderr()),
    }
}

/// Writes `error`, if any, as the last line, and lets the queued lines reach their destination.
pub(crate) fn finish_logging(error: Option<&str>) {
    let line = error.map_or_else(String::new, |error| format!("error: {error}\n"));
    match LOG_WRITER.get() {
        Some(writer) => {
            writer.write_last_line(line.as_bytes());
            writer.wait_until_written();
        }
        None => {
            // No other thread can write before the process has ended.
            let mut destination = ManuallyDrop::new(io::stderr().lock());
            destination.write_all(line.as_bytes()).ok();
        }
    }
}
