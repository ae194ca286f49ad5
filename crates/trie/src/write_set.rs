//! The canonical changes of one block.

use std::{fmt, sync::Arc};

use bytes::Bytes;
use kiroa_types::{Hash, Key, StateVersion};

use crate::{
    Layout, changes::StripeChanges, digest::digest_changes, encoding::encode_changes,
    paged::NodeChange, stripe::TOP_NODE_BYTES,
};

/// The share of a change in a filter and an undo tree, which are built later or never.
const DERIVED_BYTES_PER_CHANGE: usize = 12;

struct Contents {
    layout: Layout,
    base: StateVersion,
    stripes: Vec<StripeChanges>,
}

/// The canonical changes of one block in one partition. Cloning is cheap.
#[derive(Clone)]
pub struct WriteSet(Arc<Contents>);

impl WriteSet {
    pub(crate) fn new(layout: Layout, base: StateVersion, stripes: Vec<StripeChanges>) -> Self {
        Self(Arc::new(Contents {
            layout,
            base,
            stripes,
        }))
    }

    pub(crate) fn layout(&self) -> Layout {
        self.0.layout
    }

    pub(crate) fn stripes(&self) -> &[StripeChanges] {
        &self.0.stripes
    }

    /// Returns the changes in the stripe that covers `prefix`.
    #[inline(always)]
    pub(crate) fn find_stripe(&self, prefix: u64) -> &StripeChanges {
        &self.0.stripes[self.0.layout.find_stripe(prefix)]
    }

    pub(crate) fn count_added_records(&self) -> i64 {
        self.stripes()
            .iter()
            .map(|stripe| stripe.to_delta(false).count_added_records() as i64)
            .sum()
    }

    /// Returns the version that the changes apply to.
    pub fn base(&self) -> StateVersion {
        self.0.base
    }

    /// Returns the number of changed keys.
    pub fn len(&self) -> usize {
        self.stripes()
            .iter()
            .map(|stripe| stripe.to_delta(false).list_changes().len())
            .sum()
    }

    /// Returns about the memory that a version with these changes takes while it is retained: 65
    /// bytes for a counter, up to 200 for a long value, 74 more in a paged stripe, and 4 KiB for each stripe.
    pub fn count_retained_bytes(&self) -> usize {
        let count_stripe_bytes = |changes: &StripeChanges| {
            let paged_count =
                usize::from(changes.is_paged()) * changes.to_delta(false).list_changes().len();
            size_of::<StripeChanges>()
                + TOP_NODE_BYTES
                + changes.count_bytes()
                + paged_count * size_of::<NodeChange>()
        };
        self.stripes().iter().map(count_stripe_bytes).sum::<usize>()
            + self.len() * DERIVED_BYTES_PER_CHANGE
    }

    /// Returns whether no key changes.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Iterates over the changed keys, ascending, with their new values; empty means deleted.
    pub fn iter(&self) -> impl Iterator<Item = (&Key, &[u8])> {
        (self.stripes().iter()).flat_map(StripeChanges::iter_new_records)
    }

    /// Computes the digest of the changes, each as `key, length u8, new value`.
    pub fn digest(&self) -> Hash {
        digest_changes(self.stripes())
    }

    /// Encodes the changes relative to the base version, in about 7 bytes for an existing counter.
    /// The changes of a paged stripe are self-contained, so the bytes may differ between replicas. They do not name the
    /// base version, and decoding them against another one can succeed with other values.
    pub fn encode(&self) -> Bytes {
        encode_changes(self.stripes(), self.len(), false).into()
    }

    /// As [`Self::encode`], but with every key and value, in about 55 bytes for a counter, so that
    /// [`extract_changes`](crate::extract_changes) needs no state.
    pub fn encode_self_contained(&self) -> Bytes {
        encode_changes(self.stripes(), self.len(), true).into()
    }
}

impl fmt::Debug for WriteSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "WriteSet({} changes on {})",
            self.len(),
            self.base()
        )
    }
}
