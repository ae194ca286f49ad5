//! The log format.

use std::{
    fmt,
    io::{self, IsTerminal},
};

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

/// Sends logs to standard error, at `default_level` unless `KIROA_LOG` is set.
pub(crate) fn initialize_logging(is_json: bool, default_level: &str, node: Option<NodeId>) {
    let filter =
        EnvFilter::try_from_env("KIROA_LOG").unwrap_or_else(|_| EnvFilter::new(default_level));
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(io::stderr().is_terminal())
        .with_writer(io::stderr);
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
}
