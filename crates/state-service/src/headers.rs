//! The committed headers: a window that ends at the watermark, and those that are known above it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use kiroa_storage::CommittedHeader;
use kiroa_types::{Header, StateVersion, SubtreeRoot};

use crate::{
    chain::check_peer_root,
    error::{ReplicaError, Result},
};

/// Bound on the headers kept above the watermark. The excess is fetched from a peer.
const MAX_PENDING_HEADERS: usize = 4096;

/// A block at or below the watermark.
#[derive(Clone)]
pub(crate) struct CommittedBlock {
    pub(crate) header: CommittedHeader,
    /// `None` if only the disk has them.
    pub(crate) receipts: Option<Bytes>,
}

pub(crate) struct Headers {
    /// Consecutive blocks that end at the watermark; never empty.
    committed: VecDeque<CommittedBlock>,
    retained_count: usize,
    /// The headers above the watermark by height, with a peer's root if it supplied one.
    pending: BTreeMap<u64, (Header, Option<SubtreeRoot>)>,
    /// Every header up to this height is known.
    last_known_height: u64,
}

/// Returns whether each of `headers` is the child of the one before it.
pub(crate) fn is_header_chain<'a>(headers: impl Iterator<Item = &'a Header> + Clone) -> bool {
    let mut pairs = headers.clone().zip(headers.skip(1));
    pairs.all(|(parent, child)| parent.version.derive_child(&child.block_hash) == child.version)
}

impl Headers {
    /// `headers` are consecutive and end at the watermark.
    pub(crate) fn new(headers: Vec<CommittedHeader>, retained_count: usize) -> Self {
        let last_known_height = headers.last().expect("a state has a header").get_height();
        let create_block = |header| CommittedBlock {
            header,
            receipts: None,
        };
        Self {
            committed: headers.into_iter().map(create_block).collect(),
            retained_count,
            pending: BTreeMap::new(),
            last_known_height,
        }
    }

    pub(crate) fn get_last_committed(&self) -> &CommittedHeader {
        &self.committed[self.committed.len() - 1].header
    }

    pub(crate) fn get_watermark(&self) -> StateVersion {
        self.get_last_committed().header.version
    }

    /// Returns the height up to which every committed header is known.
    pub(crate) fn last_known_height(&self) -> u64 {
        self.last_known_height
    }

    /// Returns the height of the highest known header, which may follow a gap.
    pub(crate) fn get_highest_height(&self) -> u64 {
        let last_pending = self.pending.keys().next_back().copied();
        last_pending.unwrap_or(self.get_watermark().height)
    }

    /// Iterates over at most `max_count` consecutive headers that end at the watermark.
    pub(crate) fn iter_recent(&self, max_count: usize) -> impl Iterator<Item = CommittedHeader> {
        let first_index = self.committed.len().saturating_sub(max_count);
        self.committed
            .range(first_index..)
            .map(|block| block.header)
    }

    /// Returns the block at `height`, if it is recent and not above the watermark.
    pub(crate) fn find_block(&self, height: u64) -> Option<&CommittedBlock> {
        let index = height.checked_sub(self.committed[0].header.get_height())?;
        self.committed.get(usize::try_from(index).ok()?)
    }

    /// Returns the version that is known to be committed at `height`.
    pub(crate) fn find_committed_version(&self, height: u64) -> Option<StateVersion> {
        let pending = self.pending.get(&height).map(|(header, _)| header);
        let header = pending.or_else(|| Some(&self.find_block(height)?.header.header));
        header.map(|header| header.version)
    }

    pub(crate) fn is_committed(&self, version: StateVersion) -> bool {
        self.find_committed_version(version.height) == Some(version)
    }

    /// Fails if another version than `version` is known to be committed at its height.
    pub(crate) fn check_history(&self, version: StateVersion) -> Result {
        match self.find_committed_version(version.height) {
            Some(own) if own != version => Err(ReplicaError::ForeignHistory {
                own,
                other: version,
            }),
            _ => Ok(()),
        }
    }

    /// Returns the header of the committed `version` above the watermark, and a peer's root at it.
    pub(crate) fn find_pending(
        &self,
        version: StateVersion,
    ) -> Option<(Header, Option<SubtreeRoot>)> {
        let entry = self.pending.get(&version.height).copied();
        entry.filter(|(header, _)| header.version == version)
    }

    /// Returns whether the committed root at `height`, which is above the watermark, is known.
    pub(crate) fn has_peer_root(&self, height: u64) -> bool {
        (self.pending.get(&height)).is_some_and(|(_, root)| root.is_some())
    }

    /// Records that `header` is committed. `peer_root` is another replica's root at its version.
    pub(crate) fn insert_header(
        &mut self,
        header: Header,
        peer_root: Option<SubtreeRoot>,
    ) -> Result {
        self.check_history(header.version)?;
        if let Some((own, peer_root)) = self.find_block(header.version.height).zip(peer_root) {
            check_peer_root(header.version, own.header.subtree_root, peer_root)?;
        }
        let watermark_height = self.get_watermark().height;
        let child = self.get_watermark().derive_child(&header.block_hash);
        if child.height == header.version.height && child != header.version {
            let (own, other) = (self.get_watermark(), header.version);
            return Err(ReplicaError::ForeignHistory { own, other });
        }
        if header.version.height > watermark_height {
            let (_, root) = self
                .pending
                .entry(header.version.height)
                .or_insert((header, None));
            let known_root = root.filter(|&root| root != SubtreeRoot::UNKNOWN);
            *root = known_root.or(peer_root).or(*root);
        }
        // The lowest headers are needed next and the highest belong to the collected outputs.
        let middle_height = watermark_height.saturating_add(MAX_PENDING_HEADERS as u64 / 2);
        if self.pending.len() > MAX_PENDING_HEADERS
            && let Some((&height, _)) = self.pending.range(middle_height..).next()
        {
            self.pending.remove(&height);
            self.last_known_height = self.last_known_height.min(height - 1);
        }
        self.extend_known_heights();
        Ok(())
    }

    fn extend_known_heights(&mut self) {
        while let Some(height) = self
            .last_known_height
            .checked_add(1)
            .filter(|height| self.pending.contains_key(height))
        {
            self.last_known_height = height;
        }
    }

    /// Moves the watermark to `header`, which is the next one.
    pub(crate) fn push_committed(&mut self, header: CommittedHeader, receipts: Bytes) {
        assert_eq!(
            header.get_height(),
            self.get_watermark().height + 1,
            "commits are in height order"
        );
        let receipts = Some(receipts);
        self.committed
            .push_back(CommittedBlock { header, receipts });
        if self.committed.len() > self.retained_count {
            self.committed.pop_front();
        }
        self.pending.remove(&header.get_height());
        self.last_known_height = self.last_known_height.max(header.get_height());
        self.extend_known_heights();
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::Hash;

    use super::*;
    use crate::testing::{create_header, create_version};

    fn insert_headers(headers: &mut Headers, heights: impl IntoIterator<Item = u64>) {
        for height in heights {
            headers
                .insert_header(create_header(height).header, None)
                .unwrap();
        }
    }

    #[test]
    fn known_heights_end_at_the_first_gap() {
        let mut headers = Headers::new(vec![create_header(0)], 2);
        insert_headers(&mut headers, [1, 3, 4]);
        assert_eq!(headers.last_known_height(), 1);
        insert_headers(&mut headers, [2]);
        assert_eq!(headers.last_known_height(), 4);
    }

    #[test]
    fn eviction_keeps_the_lowest_and_highest_pending_headers() {
        let mut headers = Headers::new(vec![create_header(0)], 2);
        insert_headers(&mut headers, 1..=5000);
        assert_eq!(headers.pending.len(), MAX_PENDING_HEADERS);
        assert_eq!(
            headers.last_known_height(),
            MAX_PENDING_HEADERS as u64 / 2 - 1
        );
        assert!(headers.is_committed(create_version(5000)));
    }

    #[test]
    fn window_is_bounded_and_refuses_another_history() {
        let mut headers = Headers::new(vec![create_header(0)], 2);
        (1..=3).for_each(|height| headers.push_committed(create_header(height), Bytes::new()));
        assert!(headers.iter_recent(9).eq([2, 3].map(create_header)));
        let rival = create_version(2).derive_child(&Hash([1; 32]));
        assert!(matches!(
            headers.check_history(rival),
            Err(ReplicaError::ForeignHistory { .. })
        ));
        let mut header = create_header(4).header;
        header.version = rival.derive_child(&header.block_hash);
        assert!(matches!(
            headers.insert_header(header, None),
            Err(ReplicaError::ForeignHistory { .. })
        ));
    }
}
