//! Frames: the atomic unit of the log.
//!
//! Each sector of a frame has its own position tag and checksum. A power loss leaves a sector
//! either written or as it was (zeros, or a valid sector of a recycled file), so any other content
//! is damage, even in the last frame.

use std::ops::Range;

use crate::{disk::SECTOR_BYTES, sealed::strip_checksum};

/// The format of new frames.
pub(super) const FORMAT_VERSION: u32 = 3;

/// Frames are padded to whole pages, so that a write never touches a page with synced data.
pub(super) const FRAME_ALIGNMENT: usize = 4096;

/// A sector is `contents, tag u32, CRC-32`.
const CONTENT_BYTES: usize = SECTOR_BYTES - 8;

/// A frame's contents begin with `version u32, content_length u64, synced_end u64`.
pub(super) const FRAME_HEADER_BYTES: usize = 20;

/// Sectors whose positions differ by a multiple of this, 1 TiB, have the same tag.
pub(super) const TAG_PERIOD_BYTES: u64 = (SECTOR_BYTES as u64) << 31;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FrameHeader {
    pub(super) format_version: u32,
    /// Length of the header and the entries.
    pub(super) content_length: usize,
    /// The log was durable up to this position before the frame was written.
    pub(super) synced_end: u64,
}

pub(super) enum Sector<'a> {
    Written { contents: &'a [u8], is_first: bool },
    Unwritten,
    Corrupt,
}

fn compute_tag(position: u64, is_first: bool) -> u32 {
    ((position / SECTOR_BYTES as u64) as u32) << 1 | u32::from(is_first)
}

/// Classifies the bytes of one `sector` that was read at `position`.
pub(super) fn classify_sector(sector: &[u8], position: u64) -> Sector<'_> {
    if sector == [0; SECTOR_BYTES] {
        return Sector::Unwritten;
    }
    let Some((contents, tag)) = strip_checksum(sector).and_then(<[u8]>::split_last_chunk) else {
        return Sector::Corrupt;
    };
    let tag = u32::from_le_bytes(*tag);
    let is_first = tag & 1 == 1;
    match tag == compute_tag(position, is_first) {
        true => Sector::Written { contents, is_first },
        false => Sector::Unwritten,
    }
}

impl FrameHeader {
    /// Decodes the start of a frame's `contents`.
    pub(super) fn decode(contents: &[u8]) -> Option<Self> {
        let (format_version, rest) = contents.split_first_chunk()?;
        let format_version = Some(u32::from_le_bytes(*format_version))
            .filter(|version| (1..=FORMAT_VERSION).contains(version))?;
        let (content_length, rest) = rest.split_first_chunk()?;
        let content_length = u64::from_le_bytes(*content_length);
        (FRAME_HEADER_BYTES as u64..1 << 40)
            .contains(&content_length)
            .then_some(Self {
                format_version,
                content_length: content_length as usize,
                synced_end: u64::from_le_bytes(*rest.first_chunk()?),
            })
    }

    /// Returns the frame's length on disk.
    pub(super) fn compute_frame_bytes(&self) -> usize {
        let sector_count = self.content_length.div_ceil(CONTENT_BYTES);
        (sector_count * SECTOR_BYTES).next_multiple_of(FRAME_ALIGNMENT)
    }
}

/// Encodes a frame for `position`. The first [`FRAME_HEADER_BYTES`] of `contents` are overwritten.
pub(super) fn encode_frame(contents: &mut [u8], position: u64, synced_end: u64) -> Vec<u8> {
    let header = FrameHeader {
        format_version: FORMAT_VERSION,
        content_length: contents.len(),
        synced_end,
    };
    contents[..4].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
    contents[4..12].copy_from_slice(&(header.content_length as u64).to_le_bytes());
    contents[12..FRAME_HEADER_BYTES].copy_from_slice(&synced_end.to_le_bytes());

    let mut frame = Vec::with_capacity(header.compute_frame_bytes());
    let mut chunks = contents.chunks(CONTENT_BYTES);
    for offset in (0..header.compute_frame_bytes()).step_by(SECTOR_BYTES) {
        frame.extend_from_slice(chunks.next().unwrap_or_default());
        frame.resize(offset + CONTENT_BYTES, 0);
        frame.extend(compute_tag(position + offset as u64, offset == 0).to_le_bytes());
        frame.extend(crc32fast::hash(&frame[offset..]).to_le_bytes());
    }
    frame
}

/// Joins the contents of the `sectors` that were read at `position`, if all are written.
pub(super) fn extract_contents(sectors: &[u8], position: u64) -> Option<Vec<u8>> {
    let mut joined = Vec::with_capacity(sectors.len());
    let positions = (position..).step_by(SECTOR_BYTES);
    for (sector, position) in sectors.chunks_exact(SECTOR_BYTES).zip(positions) {
        match classify_sector(sector, position) {
            Sector::Written { contents, .. } => joined.extend_from_slice(contents),
            Sector::Unwritten | Sector::Corrupt => return None,
        }
    }
    Some(joined)
}

/// Returns the positions of the sectors that hold `range` of the contents of the frame at
/// position `frame`, and the offset of `range` in their contents.
pub(super) fn find_sectors(frame: u64, range: &Range<usize>) -> (Range<u64>, usize) {
    let compute_position = |sector_index| frame + (sector_index * SECTOR_BYTES) as u64;
    let start = compute_position(range.start / CONTENT_BYTES);
    let end = compute_position(range.end.div_ceil(CONTENT_BYTES));
    (start..end, range.start % CONTENT_BYTES)
}
