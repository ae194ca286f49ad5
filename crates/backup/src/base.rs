//! The objects of a base: its parts, which hold segments, and the index that completes it.

use std::{fmt, time::SystemTime};

use kiroa_storage::RangeRecords;
use kiroa_trie::SegmentRange;
use serde::{Deserialize, Serialize};

use crate::{
    error::Result,
    store::{Content, Store},
};

/// The name of a part of a base, which has all that is needed to resume the base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PartName {
    /// The height of the base. No segment is below it.
    pub(crate) base_height: u64,
    /// The first 64 bits of the lowest and highest key that the part covers.
    pub(crate) first_prefix: u64,
    pub(crate) last_prefix: u64,
    /// The highest height of a segment.
    pub(crate) highest_height: u64,
}

impl PartName {
    pub(crate) const PREFIX: &str = "segments";

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix("segments/")?.split(['/', '-']);
        let mut parse_field = |radix| u64::from_str_radix(fields.next()?, radix).ok();
        let parsed = Self {
            base_height: parse_field(10)?,
            first_prefix: parse_field(16)?,
            last_prefix: parse_field(16)?,
            highest_height: parse_field(10)?,
        };
        (parsed.first_prefix <= parsed.last_prefix && parsed.to_string() == name).then_some(parsed)
    }
}

impl fmt::Display for PartName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "segments/{:012}/{:016x}-{:016x}-{}",
            self.base_height, self.first_prefix, self.last_prefix, self.highest_height
        )
    }
}

/// What the body of a part says about the chunk with the same index, which is packed records.
#[derive(Serialize, Deserialize)]
struct SegmentEntry {
    range: SegmentRange,
    height: u64,
}

/// Writes consecutive `segments` as a part. Returns its name and size.
pub(crate) fn write_part(
    store: &Store,
    base_height: u64,
    segments: Vec<RangeRecords>,
) -> Result<(PartName, usize)> {
    let name = PartName {
        base_height,
        first_prefix: segments[0].range.first,
        last_prefix: segments[segments.len() - 1].range.last(),
        highest_height: segments
            .iter()
            .fold(base_height, |max, it| max.max(it.height)),
    };
    let (entries, chunks): (Vec<_>, _) = segments
        .into_iter()
        .map(
            |RangeRecords {
                 range,
                 height,
                 records,
             }| (SegmentEntry { range, height }, records.into()),
        )
        .unzip();
    Ok((
        name,
        store.write_object(&name.to_string(), &entries, chunks)?,
    ))
}

/// Reads the segments of the first of `parts`, and begins to download the next ones.
pub(crate) fn read_first_part(store: &Store, parts: &[PartName]) -> Result<Vec<RangeRecords>> {
    let Content::<Vec<SegmentEntry>> { body, chunks } =
        store.read_first_object(parts.iter().map(PartName::to_string))?;
    let segments = body
        .into_iter()
        .zip(chunks)
        .map(|(entry, records)| RangeRecords {
            range: entry.range,
            height: entry.height,
            records: records.into(),
        });
    Ok(segments.collect())
}

/// The body of the object that completes a base.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BaseIndex {
    pub(crate) height: u64,
    pub(crate) completed_at: SystemTime,
    /// The result of [`BackupOptions::format_settings`](crate::BackupOptions::format_settings).
    pub(crate) settings: String,
    /// They cover all keys in order.
    pub(crate) parts: Vec<PartName>,
}

impl BaseIndex {
    pub(crate) const PREFIX: &str = "bases";

    pub(crate) fn format_name(height: u64) -> String {
        format!("bases/{height:012}")
    }

    pub(crate) fn parse_name(name: &str) -> Option<u64> {
        let height = name.strip_prefix("bases/")?.parse().ok()?;
        (Self::format_name(height) == name).then_some(height)
    }

    /// Returns the height up to which the base needs the log.
    pub(crate) fn find_highest_height(&self) -> u64 {
        let heights = self.parts.iter().map(|part| part.highest_height);
        heights.fold(self.height, u64::max)
    }
}
