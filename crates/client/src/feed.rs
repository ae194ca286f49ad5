//! The change feed: each partition's changes, polled from its replicas and joined by height.

mod download;
mod partition;
mod selection;

use self::partition::PartitionFeed;
use crate::{Client, ClientError, error::parse_response};
use bytes::Bytes;
use futures::{Stream, future::try_join_all, stream};
use kiroa_api::proto;
use kiroa_protocol::api::BlockResult;
use kiroa_types::{Hash, Header, Key, Partitioning, StateVersion};

/// A committed block with the records that it changed.
// docs/feed.md destructures every field, so a new one would break its readers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockChanges {
    /// The header.
    pub header: Header,
    /// One status byte for each transaction.
    pub receipts: Bytes,
    /// The changed keys, ascending, with their new values; an empty value is a deletion.
    pub records: Vec<(Key, Bytes)>,
}

fn append_records(mut packed: Bytes, records: &mut Vec<(Key, Bytes)>) -> Option<()> {
    while !packed.is_empty() {
        let (key, rest) = packed.split_first_chunk()?;
        let (key, length) = (Hash(*key), usize::from(*rest.first()?));
        let start = size_of::<Key>() + 1;
        packed.get(start..start + length)?;
        records.push((key, packed.split_to(start + length).slice(start..)));
    }
    Some(())
}

/// Returns those of a parent's `packed` records that belong to its child `partition`. Truncated ones
/// stay, so that the join refuses them.
fn select_half(packed: Bytes, partitioning: Partitioning, partition: u16) -> Bytes {
    let mut offset = 0;
    while let Some((key, [length, ..])) = packed[offset..].split_first_chunk()
        && partitioning.find_partition(&Hash(*key)).is_multiple_of(2)
    {
        offset += size_of::<Key>() + 1 + usize::from(*length);
        if offset > packed.len() {
            return packed;
        }
    }
    match partition % 2 {
        0 => packed.slice(..offset),
        _ => packed.slice(offset..),
    }
}

/// Joins every partition's part of the block at `height`, whose `parent` may be known.
fn join_partitions(
    parts: Vec<proto::PartitionChanges>,
    height: u64,
    parent: Option<StateVersion>,
) -> Result<BlockChanges, ClientError> {
    let reject =
        |reason| ClientError::InvalidResponse(format!("the changes of height {height} {reason}"));
    let (mut results, mut records) = (Vec::new(), Vec::new());
    for part in parts {
        results.push(parse_response::<proto::BlockResult, BlockResult>(
            part.result,
        )?);
        append_records(part.records, &mut records).ok_or_else(|| reject("are truncated"))?;
    }
    let (header, receipts) = (
        results[0].header,
        results[0].receipts.take().unwrap_or_default(),
    );
    if header.version.height != height || results.iter().any(|result| result.header != header) {
        return Err(reject("have different headers"));
    }
    if parent.is_some_and(|parent| parent.derive_child(&header.block_hash) != header.version) {
        return Err(reject("do not follow the previous block"));
    }
    if Hash::digest(&receipts) != header.receipts_root {
        return Err(reject("have receipts that do not match receipts_root"));
    }
    Ok(BlockChanges {
        header,
        receipts,
        records,
    })
}

fn create_partition_feeds(client: &Client) -> Vec<PartitionFeed> {
    let config = client.get_config();
    let partitioning = config.topology.partitioning;
    let indexes = 0..partitioning.partition_count();
    Vec::from_iter(
        indexes
            .map(|index| PartitionFeed::new(client, partitioning, config.get_partition_id(index))),
    )
}

struct ChangeFeed {
    client: Client,
    height: u64,
    parent: Option<StateVersion>,
    partitions: Vec<PartitionFeed>,
}

impl ChangeFeed {
    async fn read_block(&mut self) -> Result<BlockChanges, ClientError> {
        let (client, height) = (&self.client, self.height);
        // The recovery may have given up the buffered blocks too.
        client.check_history()?;
        while self.partitions.iter().any(|feed| feed.blocks.is_empty()) {
            if !client.has_partition(self.partitions[0].partition) {
                self.partitions = create_partition_feeds(client);
            }
            try_join_all((self.partitions.iter_mut()).map(|feed| feed.fill_buffer(client, height)))
                .await?;
        }
        let parts = (self.partitions.iter_mut()).filter_map(|feed| feed.blocks.pop_front());
        let result = join_partitions(parts.collect(), height, self.parent);
        match &result {
            Ok(block) => {
                (self.height, self.parent) = (height.saturating_add(1), Some(block.header.version))
            }
            Err(_) => (self.partitions.iter_mut()).for_each(|feed| feed.blocks.clear()),
        }
        result
    }
}

impl Client {
    /// Yields every committed block from `start_height` on, with its receipts and changed records,
    /// across failures, changes of replicas and splits. It waits for the next block without a limit. An error
    /// skips no height: it is [`NotRetained`](crate::ApiError::NotRetained) if no replica of a partition has the next block.
    ///
    /// To resume in another process, store [`Self::history_id`] with the last height, and pass it as
    /// [`ClientOptions::history_id`](crate::ClientOptions::history_id).
    ///
    /// The cluster needs the option `storage.is_feed_enabled`.
    pub fn stream_changes(
        &self,
        start_height: u64,
    ) -> impl Stream<Item = Result<BlockChanges, ClientError>> + use<> {
        let feed = ChangeFeed {
            client: self.clone(),
            height: start_height,
            parent: None,
            partitions: create_partition_feeds(self),
        };
        stream::unfold(feed, async |mut feed| Some((feed.read_block().await, feed)))
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::RulesDigest;

    use super::*;

    #[test]
    fn parts_must_agree_follow_the_parent_and_match_the_receipts() {
        let (parent, block_hash) = (StateVersion::default(), Hash([1; 32]));
        let header = Header {
            version: parent.derive_child(&block_hash),
            block_hash,
            state_root: Hash::ZERO,
            receipts_root: Hash::digest(&[0]),
        };
        let create_part = |header, receipts: &'static [u8], record_bytes| proto::PartitionChanges {
            result: Some(
                BlockResult {
                    rules: RulesDigest::default(),
                    header,
                    receipts: Some(receipts.into()),
                }
                .into(),
            ),
            records: vec![1; record_bytes].into(),
        };
        let valid = create_part(header, &[0], 34);
        let block = join_partitions(vec![valid.clone(); 2], 1, Some(parent)).unwrap();
        assert_eq!(
            block.records,
            vec![(Hash([1; 32]), Bytes::from(vec![1])); 2]
        );

        let other_root = Header {
            state_root: block_hash,
            ..header
        };
        for (first, parent, expected) in [
            (
                create_part(other_root, &[0], 0),
                parent,
                "different headers",
            ),
            (create_part(header, &[1], 0), parent, "receipts_root"),
            (create_part(header, &[0], 33), parent, "truncated"),
            (valid.clone(), header.version, "do not follow"),
        ] {
            let error = join_partitions(vec![first, valid.clone()], 1, Some(parent)).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
