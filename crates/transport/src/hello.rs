//! The first bytes of a peer connection, with which each end checks that the other has its history
//! and a compatible protocol. Their layout is the same in every protocol version.
//!
//! A transport has one history for its whole life. A relayed frame passes two such connections, so
//! its origin has the history of its destination too.

use std::{io, ops::RangeInclusive};

use kiroa_config::ClusterConfig;
use kiroa_types::{Hash, HistoryId, SUPPORTED_PROTOCOL_VERSIONS};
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
    pub(crate) protocols: Protocols,
}

/// The protocol versions of one node. Two nodes connect if each reads what the other sends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Protocols {
    /// The version that it sends, which is that of its `cluster.toml`.
    pub(crate) current: u16,
    /// The versions that it reads.
    pub(crate) min: u16,
    pub(crate) max: u16,
}

impl Protocols {
    fn get_range(self) -> RangeInclusive<u16> {
        self.min..=self.max
    }

    fn check_peer(self, peer: Self) -> io::Result<()> {
        if self.get_range().contains(&peer.current) && peer.get_range().contains(&self.current) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "the peer uses protocol {} and reads {} to {}, but this node uses {} and reads {} to {}; \
             see \"Upgrade\" in docs/operations.md",
            peer.current, peer.min, peer.max, self.current, self.min, self.max
        )))
    }
}

impl Hello {
    pub(crate) fn new(config: &ClusterConfig) -> Self {
        Self {
            history_id: config.history_id,
            partition_count: config.count_partitions(0),
            receiver_generation: 0,
            protocols: Protocols {
                current: config.protocol_version,
                min: *SUPPORTED_PROTOCOL_VERSIONS.start(),
                max: *SUPPORTED_PROTOCOL_VERSIONS.end(),
            },
        }
    }

    pub(crate) async fn write_to(self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let Protocols { current, min, max } = self.protocols;
        let versions = [current, min, max].map(u16::to_le_bytes);
        let fields: [&[u8]; 4] = [
            &self.history_id.0.0,
            &self.partition_count.to_le_bytes(),
            &self.receiver_generation.to_le_bytes(),
            versions.as_flattened(),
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
                protocols: Protocols {
                    current: stream.read_u16_le().await?,
                    min: stream.read_u16_le().await?,
                    max: stream.read_u16_le().await?,
                },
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
        self.protocols.check_peer(peer.protocols)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_connect_exactly_if_each_reads_what_the_other_sends() {
        let create_node = |current, min, max| Protocols { current, min, max };
        let (old, upgraded) = (create_node(6, 6, 6), create_node(6, 6, 7));
        let (finalized, next) = (create_node(7, 6, 7), create_node(7, 7, 8));
        for (first, second, expected) in [
            (old, upgraded, true),
            (upgraded, finalized, true),
            (finalized, next, true),
            (old, finalized, false),
            (upgraded, next, false),
        ] {
            assert_eq!(
                first.check_peer(second).is_ok(),
                expected,
                "{first:?} {second:?}"
            );
            assert_eq!(
                second.check_peer(first).is_ok(),
                expected,
                "{second:?} {first:?}"
            );
        }
    }

    #[tokio::test]
    async fn layout_is_that_of_protocol_6() {
        let bytes = [&[9; 32][..], &[4, 0], &[3, 0, 0, 0], &[7, 0, 6, 0, 8, 0]].concat();
        let hello = Hello::read_from(&mut &bytes[..]).await.unwrap();
        let Protocols { current, min, max } = hello.protocols;
        assert_eq!((hello.partition_count, hello.receiver_generation), (4, 3));
        assert_eq!([current, min, max], [7, 6, 8]);
        let mut encoded = Vec::new();
        hello.write_to(&mut encoded).await.unwrap();
        assert_eq!(encoded, bytes);
    }
}
