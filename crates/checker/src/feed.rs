//! The change feed, read from every replica as `docs/feed.md` describes.

use std::{collections::BTreeMap, convert::Infallible, path::Path};

use anyhow::{Context, Result};
use kiroa_api::proto::{self, state_client::StateClient};
use tokio::time::sleep;
use tonic::transport::Channel;

use crate::{
    grpc::{MAX_MESSAGE_BYTES, await_call, connect_nodes, convert_result},
    history::{Event, Partition},
    observer::{Observer, POLL_INTERVAL},
    trie::{Hash, hash_leaf, hash_parts},
};

/// After a failure, a reader skips to this many blocks below the acknowledged height, which a
/// replica retains by default.
const MAX_LAG: u64 = 512;
/// The leaf hash that stands for a deletion.
const DELETED: Hash = [0; 32];

/// Returns the key and the new leaf hash of each record of `partition` that differs, in key order.
pub(crate) fn list_changes(
    old_leaves: &[(Hash, Hash)],
    new_leaves: &[(Hash, Hash)],
    partition: Partition,
) -> Vec<(Hash, Hash)> {
    let is_missing = |leaves: &[(Hash, Hash)], leaf| leaves.binary_search(leaf).is_err();
    let removed = old_leaves
        .iter()
        .filter(|leaf| is_missing(new_leaves, leaf));
    let mut changes: BTreeMap<_, _> = removed.map(|(key, _)| (*key, DELETED)).collect();
    changes.extend(
        new_leaves
            .iter()
            .filter(|leaf| is_missing(old_leaves, leaf))
            .copied(),
    );
    changes.retain(|key, _| {
        (u32::from(key[0]) * u32::from(partition.count)) >> 8 == u32::from(partition.index)
    });
    changes.into_iter().collect()
}

/// Hashes `changes` in their order.
pub(crate) fn digest_changes(changes: &[(Hash, Hash)]) -> String {
    let parts: Vec<_> = changes
        .iter()
        .flat_map(|(key, leaf)| [&key[..], leaf])
        .collect();
    hex::encode(hash_parts(&parts))
}

/// Returns `None` if `records` is truncated.
fn decode_changes(mut records: &[u8]) -> Option<Vec<(Hash, Hash)>> {
    let mut changes = Vec::new();
    while !records.is_empty() {
        let key = Hash::try_from(records.split_off(..32)?).ok()?;
        let length = usize::from(*records.split_off_first()?);
        changes.push(match records.split_off(..length)? {
            [] => (key, DELETED),
            value => (key, hash_leaf(&key, &hash_parts(&[value]))),
        });
    }
    Some(changes)
}

/// A client of one replica.
pub(crate) struct FeedReader {
    partition: Partition,
    client: StateClient<Channel>,
}

impl FeedReader {
    pub(crate) fn connect_replicas(directory: &Path) -> Result<Vec<Self>> {
        let channels = connect_nodes(directory, "state-")?;
        let count = channels
            .keys()
            .filter(|name| name.ends_with("-0"))
            .count()
            .try_into()?;
        let create_reader = |(name, channel): (String, Channel)| {
            let index = name.split('-').nth(1).and_then(|index| index.parse().ok());
            let index = index.with_context(|| format!("{name} is not the name of a replica"))?;
            let client = StateClient::new(channel).max_decoding_message_size(2 * MAX_MESSAGE_BYTES);
            Ok(Self {
                partition: Partition { index, count },
                client,
            })
        };
        channels.into_iter().map(create_reader).collect()
    }

    /// Follows the feed until the history cannot be written.
    pub(crate) async fn poll_changes(&self, observer: &Observer) -> Result<Infallible> {
        let (mut client, mut start_height) = (self.client.clone(), 1);
        loop {
            sleep(POLL_INTERVAL).await;
            let call = client.get_changes(proto::GetChangesRequest {
                start_height,
                ..Default::default()
            });
            let Some((start, response)) =
                await_call(&observer.recorder, Some(start_height), call).await?
            else {
                start_height =
                    start_height.max(observer.get_acknowledged_height().saturating_sub(MAX_LAG));
                continue;
            };
            for block in response.blocks {
                let event = Event::Changes {
                    height: start_height,
                    partition: self.partition,
                    outcome: convert_result(block.result.unwrap_or_default()),
                    // An empty digest matches no expected one.
                    digest: decode_changes(&block.records)
                        .as_deref()
                        .map(digest_changes)
                        .unwrap_or_default(),
                };
                observer.recorder.record_event(start, event)?;
                start_height += 1;
            }
        }
    }
}
