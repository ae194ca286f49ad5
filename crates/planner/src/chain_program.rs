//! The program of a slice in a chain.
//!
//! Layout: [`CHAIN_TAG`], whether a reply is required, then two bits for each entry of the summary.
//! Each partition starts at a whole byte, so that threads encode them independently.

use crate::{ProgramError, SliceClasses};

pub(crate) const MARKS_PER_BYTE: usize = 4;

/// The first byte. In a [`Program`](crate::Program) that is the last round, which is never 0.
const CHAIN_TAG: u8 = 0;

/// What the plan says about the accesses of a slice to one key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AccessMarks(u8);

impl AccessMarks {
    pub(crate) const STALE: u8 = 1;
    pub(crate) const SHARED: u8 = 2;

    /// Returns whether an earlier slice of the window declares a write or credit of the key's
    /// class, so that the prefetched value may be out of date.
    #[inline]
    pub fn is_stale(self) -> bool {
        self.0 & Self::STALE != 0
    }

    /// Returns whether the slice needs another slice's changes of the key, or another slice needs
    /// its changes. They meet at the serial executor.
    #[inline]
    pub fn is_shared(self) -> bool {
        self.0 & Self::SHARED != 0
    }
}

/// Returns the bytes of a program that precede its marks.
pub(crate) fn encode_header(is_reply_required: bool) -> [u8; 2] {
    [CHAIN_TAG, is_reply_required.into()]
}

/// Appends the marks of one partition, which are the low bits of `links`, to `program`.
#[inline]
pub(crate) fn append_marks(links: &[u32], program: &mut Vec<u8>) {
    let pack_byte =
        |links: &[u32]| (links.iter().rev()).fold(0, |byte, &link| byte << 2 | link as u8 & 3);
    let (chunks, tail) = links.as_chunks::<MARKS_PER_BYTE>();
    program.extend(chunks.iter().map(|chunk| pack_byte(chunk)));
    program.extend((!tail.is_empty()).then(|| pack_byte(tail)));
}

/// A decoded program of a [`ChainPlanner`](crate::ChainPlanner).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainProgram {
    /// By key index.
    pub key_marks: Vec<AccessMarks>,
    /// Whether the slice awaits a reply even to an empty request. One slice does so if a later block
    /// reads below this one, so that the block cannot commit before the serial executor has seen it.
    pub is_reply_required: bool,
}

impl ChainProgram {
    /// Decodes the program of the slice that was summarized from `classes`.
    pub fn parse(bytes: &[u8], classes: &SliceClasses) -> Result<Self, ProgramError> {
        let [CHAIN_TAG, is_reply_required, marks @ ..] = bytes else {
            return Err(ProgramError("the header is not that of a chain's program"));
        };
        let mut end = 0;
        let mut indexes = classes.count_keys().map(|count| {
            let start = end;
            end += count.next_multiple_of(MARKS_PER_BYTE);
            start
        });
        if marks.len() * MARKS_PER_BYTE != end {
            return Err(ProgramError("the length differs from the slice's keys"));
        }
        let take_marks = |partition: usize| {
            let index = indexes[partition];
            indexes[partition] += 1;
            AccessMarks(marks[index / MARKS_PER_BYTE] >> (index % MARKS_PER_BYTE * 2) & 3)
        };
        Ok(Self {
            key_marks: classes.iter_partitions().map(take_marks).collect(),
            is_reply_required: *is_reply_required != 0,
        })
    }
}
