//! The size of a partition's answers, which follows the link's rate so that no call times out.

use std::{collections::BTreeMap, time::Duration};

use bytes::{Bytes, BytesMut};
use kiroa_api::proto::{ChangesFragment, GetChangesRequest, GetChangesResponse, PartitionChanges};
use kiroa_types::NodeId;
use prost::Message;
use tokio::time::Instant;

use crate::ClientError;

const MIN_RESPONSE_BYTES: u64 = 16 << 10;
/// An answer permits later ones of at most this many times its size.
const MAX_GROWTH_FACTOR: f64 = 16.0;
/// The share of a call's timeout that its answer should take.
const TIMEOUT_SHARE: f64 = 1.0 / 3.0;

#[derive(Default)]
pub(super) struct Download {
    max_bytes: u64,
    /// Replaces `max_bytes` for each replica whose call has failed, because its link may be slower.
    replica_max_bytes: BTreeMap<NodeId, u64>,
    /// The fragments that have arrived of the block with `digest`.
    prefix: BytesMut,
    digest: Bytes,
    extended_at: Option<Instant>,
}

impl Download {
    pub(super) fn create_request(&self, replica: NodeId, start_height: u64) -> GetChangesRequest {
        GetChangesRequest {
            start_height,
            max_bytes: MIN_RESPONSE_BYTES.max(
                *self
                    .replica_max_bytes
                    .get(&replica)
                    .unwrap_or(&self.max_bytes),
            ),
            fragment_offset: self.prefix.len() as u64,
        }
    }

    /// Returns when the last fragment of an incomplete block arrived.
    pub(super) fn get_progress_time(&self) -> Option<Instant> {
        self.extended_at.filter(|_| !self.prefix.is_empty())
    }

    /// Resets every limit after a failed call to `replica`, because the client's own link may be slow.
    pub(super) fn reset_size(&mut self, replica: NodeId) {
        self.max_bytes = 0;
        self.replica_max_bytes.values_mut().for_each(|it| *it = 0);
        self.replica_max_bytes.insert(replica, 0);
    }

    /// Takes a `response` that arrived after `duration` of `timeout`. Returns its blocks, or `None`
    /// if further fragments are needed.
    pub(super) fn accept_response(
        &mut self,
        replica: NodeId,
        response: GetChangesResponse,
        duration: Duration,
        timeout: Duration,
    ) -> Result<Option<Vec<PartitionChanges>>, ClientError> {
        let factor = (timeout.div_duration_f64(duration) * TIMEOUT_SHARE).min(MAX_GROWTH_FACTOR);
        let max_bytes = (self.replica_max_bytes.get_mut(&replica)).unwrap_or(&mut self.max_bytes);
        *max_bytes = (*max_bytes).max((response.encoded_len() as f64 * factor) as u64);
        if let Some(fragment) = response.fragment {
            return Ok(self.append_fragment(fragment)?.map(|block| vec![block]));
        }
        if !response.blocks.is_empty() {
            self.prefix.clear();
        }
        Ok(Some(response.blocks))
    }

    fn append_fragment(
        &mut self,
        fragment: ChangesFragment,
    ) -> Result<Option<PartitionChanges>, ClientError> {
        if !self.prefix.is_empty() && fragment.digest != self.digest {
            self.prefix.clear();
            return Ok(None);
        }
        self.prefix.extend_from_slice(&fragment.data);
        (self.digest, self.extended_at) = (fragment.digest, Some(Instant::now()));
        let block =
            (fragment.is_last).then(|| Message::decode(std::mem::take(&mut self.prefix).freeze()));
        (block.transpose()).map_err(|error| {
            ClientError::InvalidResponse(format!("the fragments are not a block: {error}"))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_share_a_size_limit_until_their_calls_fail() {
        let response = GetChangesResponse {
            blocks: vec![PartitionChanges {
                result: None,
                records: vec![0; 10_000].into(),
            }],
            ..Default::default()
        };
        let mut download = Download::default();
        let replicas = [0, 1, 2].map(|replica| NodeId::State {
            partition: 0,
            replica,
        });
        let list_limits =
            |it: &Download| replicas.map(|replica| it.create_request(replica, 1).max_bytes);
        download.reset_size(replicas[1]);
        for (replica, seconds) in [(replicas[0], 1), (replicas[1], 2)] {
            let [duration, timeout] = [seconds, 24].map(Duration::from_secs);
            download
                .accept_response(replica, response.clone(), duration, timeout)
                .unwrap();
        }
        let byte_count = response.encoded_len() as u64;
        assert_eq!(list_limits(&download), [8, 4, 8].map(|it| it * byte_count));
        download.reset_size(replicas[2]);
        assert_eq!(list_limits(&download), [MIN_RESPONSE_BYTES; 3]);
    }

    #[test]
    fn fragments_of_different_blocks_are_not_joined() {
        let block = PartitionChanges {
            result: None,
            records: vec![7; 100].into(),
        };
        let (encoded, mut download) = (Bytes::from(block.encode_to_vec()), Download::default());
        for (digest, range, expected_offset, expected_block) in [
            ("rival", 0..50, 50, None),
            ("block", 50..102, 0, None),
            ("block", 0..50, 50, None),
            ("block", 50..102, 0, Some(block)),
        ] {
            let fragment = ChangesFragment {
                digest: digest.into(),
                is_last: range.end == encoded.len(),
                data: encoded.slice(range),
            };
            assert_eq!(download.append_fragment(fragment).unwrap(), expected_block);
            assert_eq!(
                download
                    .create_request(
                        NodeId::State {
                            partition: 0,
                            replica: 0
                        },
                        1
                    )
                    .fragment_offset,
                expected_offset
            );
        }
    }
}
