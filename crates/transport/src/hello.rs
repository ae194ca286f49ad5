//! The first bytes of a peer connection, with which each end checks that the other has its history.
//!
//! A transport has one history for its whole life. A relayed frame passes two such connections, so
//! its origin has the history of its destination too.

use std::io;

use kiroa_config::ClusterConfig;
use kiroa_types::{Hash, HistoryId};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::timeout,
};

use crate::connect::HANDSHAKE_TIMEOUT;

/// The dialer sends it after the TLS handshake, and the listener answers with its own.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hello {
    pub(crate) history_id: HistoryId,
    /// The number at the cluster's creation.
    pub(crate) partition_count: u16,
    /// The latest generation of the receiver's credentials that the sender knows.
    pub(crate) receiver_generation: u32,
}

impl Hello {
    pub(crate) fn new(config: &ClusterConfig) -> Self {
        Self {
            history_id: config.history_id,
            partition_count: config.count_partitions(0),
            receiver_generation: 0,
        }
    }

    pub(crate) async fn write_to(self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let fields: [&[u8]; 3] = [
            &self.history_id.0.0,
            &self.partition_count.to_le_bytes(),
            &self.receiver_generation.to_le_bytes(),
        ];
        stream.write_all(&fields.concat()).await?;
        stream.flush().await
    }

    pub(crate) async fn read_from(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let read_fields = async {
            let mut history_id = HistoryId(Hash::ZERO);
            stream.read_exact(&mut history_id.0.0).await?;
            Ok(Self {
                history_id,
                partition_count: stream.read_u16_le().await?,
                receiver_generation: stream.read_u32_le().await?,
            })
        };
        timeout(HANDSHAKE_TIMEOUT, read_fields).await?
    }

    /// Fails unless the sender of `peer` may exchange frames with the sender of `self`.
    pub(crate) fn check_peer(&self, peer: &Self) -> io::Result<()> {
        if peer.history_id != self.history_id {
            return Err(io::Error::other(format!(
                "the peer has history {}, but this node has history {}; copy the cluster.toml \
                 of the latest `kiroa recover` to every host",
                peer.history_id, self.history_id
            )));
        }
        if peer.partition_count != self.partition_count {
            return Err(io::Error::other(format!(
                "the peer has {} partitions, but this node has {}; copy the same cluster.toml to \
                 every host",
                peer.partition_count, self.partition_count
            )));
        }
        Ok(())
    }
}
