//! The file that a replica writes when it stops cleanly.

use serde::{Deserialize, Serialize};

use crate::{Storage, directory::Directory, error::Result, sealed::SealedFile};

/// A peer's replica index, and the token that it holds.
pub type ShutdownToken = (u16, u128);

#[derive(Serialize, Deserialize)]
pub(crate) struct ShutdownRecord {
    /// The log had reached this position.
    log_end: u64,
    tokens: Vec<ShutdownToken>,
}

impl SealedFile for ShutdownRecord {
    const NAME: &'static str = "shutdown";
    const MAGIC: &'static [u8; 8] = b"KIROASHD";
}

/// Returns the tokens of the last clean stop; none if their file is damaged, or if the log, which
/// ends at `log_end`, is shorter than it was then.
pub(crate) fn read_shutdown_tokens(
    directory: &Directory,
    log_end: u64,
) -> Result<Vec<ShutdownToken>> {
    match ShutdownRecord::read_from(directory) {
        Ok(Some(record)) if record.log_end <= log_end => Ok(record.tokens),
        Err(error) if !error.is_unreadable() => Err(error),
        _ => Ok(Vec::new()),
    }
}

impl Storage {
    /// Durably records `tokens` for [`Recovered::shutdown_tokens`](crate::Recovered::shutdown_tokens).
    /// They leave the directory together with its state.
    pub fn write_shutdown_tokens(&self, tokens: Vec<ShutdownToken>) -> Result<()> {
        let log_end = self.count_log_bytes();
        ShutdownRecord { log_end, tokens }.write_to(&self.context.directory)
    }
}
