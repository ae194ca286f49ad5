//! Collects the nodes' log statements for the trace, which so shows why a node acted.

use std::{cell::RefCell, io};

use tracing::{Level, subscriber::DefaultGuard};

thread_local! {
    static PENDING_BYTES: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

struct PendingWriter;

impl io::Write for PendingWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        PENDING_BYTES.with_borrow_mut(|pending| pending.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Collects this thread's log statements until the guard is dropped.
pub(crate) fn capture_log() -> DefaultGuard {
    let builder = tracing_subscriber::fmt()
        .without_time()
        .with_ansi(false)
        .with_target(false);
    let subscriber = builder
        .with_max_level(Level::DEBUG)
        .with_writer(|| PendingWriter)
        .finish();
    tracing::subscriber::set_default(subscriber)
}

/// Returns the lines that were logged since the last call.
pub(crate) fn take_log() -> String {
    String::from_utf8_lossy(&PENDING_BYTES.take()).into_owned()
}
