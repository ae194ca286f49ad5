//! The objects of the log, each with the write sets of consecutive blocks.

use std::fmt;

use bytes::Bytes;
use kiroa_types::{Header, Rules, SubtreeRoot};
use serde::{Deserialize, Serialize};

use crate::{
    error::Result,
    object::report_damage,
    store::{Content, Store},
};

/// A write set is divided into this many parts, by the first byte of its keys.
pub(crate) const KEY_BYTE_COUNT: usize = 256;

/// A committed header, and what allows checking a part of its state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RootedHeader {
    pub(crate) header: Header,
    /// The roots of equal key ranges, such as the partitions at that height. Only their hashes matter.
    pub(crate) roots: Vec<SubtreeRoot>,
}

impl RootedHeader {
    pub(crate) fn get_height(&self) -> u64 {
        self.header.version.height
    }

    /// Takes the roots of `other` if it has the same header and divides the state further.
    pub(crate) fn refine_roots(&mut self, other: Option<&Self>) {
        if let Some(other) =
            other.filter(|it| it.header == self.header && it.roots.len() > self.roots.len())
        {
            self.roots.clone_from(&other.roots);
        }
    }

    /// Returns whether `roots` cover all keys, and lead to the header's state root.
    pub(crate) fn has_valid_roots(&self) -> bool {
        // A leaf beside an empty range folds to the same root from either side.
        let is_in_range = |(index, root): (usize, &SubtreeRoot)| match root {
            SubtreeRoot::Leaf { key, .. } => {
                usize::from(key.0[0]) * self.roots.len() / KEY_BYTE_COUNT == index
            }
            _ => true,
        };
        kiroa_trie::fold_roots(&self.roots) == Ok(self.header.state_root)
            && self.roots.iter().enumerate().all(is_in_range)
    }
}

/// The name of a log object. It has the headers from `parent_height` to `last_height`, and the write
/// sets above `parent_height`. One without write sets begins a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogName {
    pub(crate) parent_height: u64,
    pub(crate) last_height: u64,
}

impl LogName {
    pub(crate) const PREFIX: &str = "log";

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let (parent, last) = name.strip_prefix("log/")?.split_once('-')?;
        let parsed = Self {
            parent_height: parent.parse().ok()?,
            last_height: last.parse().ok()?,
        };
        (parsed.parent_height <= parsed.last_height && parsed.to_string() == name).then_some(parsed)
    }

    pub(crate) fn has_write_set(self, height: u64) -> bool {
        self.parent_height < height && height <= self.last_height
    }
}

impl fmt::Display for LogName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "log/{:012}-{:012}",
            self.parent_height, self.last_height
        )
    }
}

/// The body of a log object.
#[derive(Serialize, Deserialize)]
pub(crate) struct LogIndex {
    pub(crate) runtime: String,
    /// The rules up to the last height.
    pub(crate) rules: Rules,
    /// Consecutive headers, beginning with the parent's.
    pub(crate) headers: Vec<RootedHeader>,
}

impl LogIndex {
    pub(crate) fn get_last_header(&self) -> &RootedHeader {
        self.headers.last().expect("there is the parent's header")
    }

    /// Reads the body of the object `name`, without its write sets.
    pub(crate) fn read_from(store: &Store, name: LogName) -> Result<Self> {
        let object = store.read_index::<Self>(&name.to_string())?;
        object.body.check_shape(store, name, object.chunks.len())?;
        Ok(object.body)
    }

    /// Fails unless this can be the body of the object `name`, which has `chunk_count` chunks.
    pub(crate) fn check_shape(
        &self,
        store: &Store,
        name: LogName,
        chunk_count: usize,
    ) -> Result<()> {
        let heights = self.headers.iter().map(RootedHeader::get_height);
        if chunk_count != KEY_BYTE_COUNT || !heights.eq(name.parent_height..=name.last_height) {
            let path = store.format_path(&name.to_string());
            return Err(report_damage(&path, "its blocks do not match its name"));
        }
        Ok(())
    }
}

/// A log object. Each chunk has the part of every write set with one key byte, as a postcard list
/// of byte strings.
pub(crate) type LogBatch = Content<LogIndex>;

impl LogBatch {
    /// `parts` has, for each key byte, its part of each write set.
    pub(crate) fn from_parts(body: LogIndex, parts: &[Vec<Bytes>]) -> Self {
        assert_eq!(parts.len(), KEY_BYTE_COUNT);
        let encode_chunk = |write_sets: &Vec<Bytes>| {
            assert_eq!(write_sets.len() + 1, body.headers.len());
            Bytes::from(postcard::to_stdvec(write_sets).expect("a list has a known length"))
        };
        Self {
            chunks: parts.iter().map(encode_chunk).collect(),
            body,
        }
    }

    pub(crate) fn get_name(&self) -> LogName {
        LogName {
            parent_height: self.body.headers[0].get_height(),
            last_height: self.body.get_last_header().get_height(),
        }
    }

    /// Returns the size of the object.
    pub(crate) fn write_to(&self, store: &Store) -> Result<usize> {
        store.write_object(
            &self.get_name().to_string(),
            &self.body,
            self.chunks.clone(),
        )
    }
}

/// Returns the write sets in a `chunk` of the object `name` of `store`, one for each block.
pub(crate) fn decode_write_sets(store: &Store, name: LogName, chunk: &[u8]) -> Result<Vec<Bytes>> {
    let mut write_sets = postcard::from_bytes::<Vec<Bytes>>(chunk)
        .ok()
        .filter(|it| it.len() as u64 == name.last_height - name.parent_height)
        .ok_or_else(|| {
            report_damage(
                &store.format_path(&name.to_string()),
                "a chunk lacks a write set",
            )
        })?;
    for write_set in write_sets.iter_mut().filter(|it| it.is_empty()) {
        *write_set = Bytes::from_static(&kiroa_trie::EMPTY_WRITE_SET);
    }
    Ok(write_sets)
}

#[cfg(test)]
mod tests {
    use kiroa_types::Hash;

    use super::*;

    #[test]
    fn leaf_is_valid_only_in_the_range_of_its_key() {
        let leaf = SubtreeRoot::Leaf {
            key: Hash([0x90; 32]),
            value_hash: Hash([1; 32]),
        };
        for index in 0..4 {
            let mut roots = vec![SubtreeRoot::Empty; 4];
            roots[index] = leaf;
            let header = Header::from_genesis_root(kiroa_trie::fold_roots(&roots).unwrap());
            assert_eq!(RootedHeader { header, roots }.has_valid_roots(), index == 2);
        }
    }
}
