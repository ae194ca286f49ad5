//! The default port of the mempool, which must stay the same while nodes are added and removed.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use crate::{
    Cluster, ConfigError,
    files::{PUBLIC_MODE, update_file},
};

const MEMPOOL_PORT_FILE: &str = "mempool.port";

impl Cluster {
    fn get_mempool_port_path(&self) -> PathBuf {
        self.directory.join(MEMPOOL_PORT_FILE)
    }

    /// Returns the port that [`Self::reserve_mempool_port`] has stored, unless a node has it.
    pub(crate) fn read_mempool_port(&self) -> Option<u16> {
        let text = fs::read_to_string(self.get_mempool_port_path()).ok()?;
        let port = text.strip_suffix('\n')?.parse().ok()?;
        (self.config.nodes.values().all(|it| it.port != port)).then_some(port)
    }

    /// Returns the reserved port, or else the one after the nodes' highest.
    pub fn find_mempool_port(&self) -> Option<u16> {
        let highest = self.config.nodes.values().map(|it| it.port).max();
        (self.read_mempool_port()).or_else(|| highest?.checked_add(1))
    }

    /// Copies the reserved port to `bundle`, whose nodes alone may give another one.
    pub(crate) fn copy_mempool_port(&self, bundle: &Path) -> Result<(), ConfigError> {
        self.read_mempool_port().map_or(Ok(()), |port| {
            update_file(
                &bundle.join(MEMPOOL_PORT_FILE),
                format!("{port}\n"),
                PUBLIC_MODE,
            )
        })
    }

    /// Stores `port` in the directory, for gateways and so that no new node gets it.
    pub fn reserve_mempool_port(&self, port: u16) -> io::Result<()> {
        match self.read_mempool_port() == Some(port) {
            true => Ok(()),
            false => fs::write(self.get_mempool_port_path(), format!("{port}\n")),
        }
    }
}
