//! What an index must prove before it answers: that it has the cluster's results, and all of them.

use std::{
    collections::BTreeSet, fs::File, io::ErrorKind, ops::RangeInclusive, path::Path, sync::OnceLock,
};

use kiroa_ledger::{Envelope, GenesisRecords, Status};
use kiroa_types::{GenesisSource, Hash, Header, Key, Partitioning, Value};
use rayon::prelude::*;

use super::{
    Index, IndexError, Position, STRIPE_COUNT, find_stripe, hash_height,
    layout::{encode_record_key, visit_receipt_keys},
};
use crate::GatewayError;

impl Index {
    /// Lists the heights at which a stripe ends. A stripe may be ahead of the others, and a recovery
    /// may have given up its last blocks. The cluster has no header below `base_height`.
    pub(crate) fn list_end_heights(&self, base_height: u64) -> Result<BTreeSet<u64>, IndexError> {
        let mut heights = BTreeSet::new();
        for stripe in &self.stripes {
            let progress_height = stripe.read_progress()?.map(|it| it.version.height);
            heights.extend(progress_height);
            // A release without numbered writes advances only the progress.
            let min_height = base_height.min(progress_height.unwrap_or(0));
            let result_height = stripe.get_highest_result().map(|it| it.height);
            heights.extend(result_height.filter(|&it| it >= min_height));
        }
        Ok(heights)
    }

    /// Returns whether all that the index has about the height of `header` agrees with it.
    pub(crate) fn matches_result(
        &self,
        header: &Header,
        header_hash: Hash,
    ) -> Result<bool, IndexError> {
        let height = header.version.height;
        for stripe in &self.stripes {
            let version = stripe.read_progress()?.map(|it| it.version);
            let result = stripe.get_highest_result();
            if version.is_some_and(|it| it.height == height && it != header.version)
                || result.is_some_and(|it| it.height == height && it.header_hash != header_hash)
            {
                return Ok(false);
            }
        }
        let stored = self.find_result(height)?;
        Ok(stored.is_none_or(|it| it.header == *header))
    }

    /// Returns the heights that a release without numbered writes has indexed in any stripe. It
    /// continued an index of other results, so the last of them proves nothing about the others.
    pub(crate) fn find_unnumbered_heights(&self) -> Result<RangeInclusive<u64>, IndexError> {
        let (mut start_height, mut end_height) = (u64::MAX, 0);
        for stripe in &self.stripes {
            if let Some(progress) = stripe.read_progress()? {
                let numbered_height = stripe.get_highest_result().map_or(0, |it| it.height);
                if numbered_height < progress.version.height {
                    start_height = start_height.min(numbered_height + 1);
                    end_height = end_height.max(progress.version.height);
                }
            }
        }
        Ok(start_height..=end_height)
    }

    /// Returns whether a release without numbered writes has imported the genesis into a stripe, and
    /// no numbered write has followed.
    pub(crate) fn has_unnumbered_genesis(&self) -> bool {
        (self.stripes.iter()).any(|it| it.get_highest_result().is_none())
    }

    /// Fails if the index lacks a record of `genesis`.
    pub(crate) fn check_genesis(&self, genesis: &GenesisRecords) -> Result<(), IndexError> {
        tracing::info!("checking the genesis in the index of an earlier release");
        let failure = OnceLock::new();
        let check_record = |(key, value): &(Key, Value)| {
            let store = self.get_store(key);
            match value.is_absent() || store.read_value(&encode_record_key(key, 0))?.is_some() {
                true => Ok(()),
                false => Err(IndexError::Incomplete(store.path.clone())),
            }
        };
        let partitioning = Partitioning::new(1).expect("1 is a power of two");
        genesis.emit_records(partitioning, 0, &|records| {
            if let Err(error) = records.iter().try_for_each(check_record) {
                failure.set(error).ok();
            }
        });
        failure
            .into_inner()
            .map_or_else(|| self.flush_stripes(), Err)
    }

    /// The first numbered write ends these checks, so no journal may be the only copy by then.
    fn flush_stripes(&self) -> Result<(), IndexError> {
        (self.stripes.par_iter()).try_for_each(|it| it.store.flush_memtable())
    }

    /// Looks for gaps in the writes that have no number, by comparing them with the block file.
    pub(crate) fn check_unnumbered_writes(
        &self,
        indexed_height: u64,
        block_path: &Path,
    ) -> Result<(), GatewayError> {
        let heights = *self.find_unnumbered_heights()?.start()..=indexed_height;
        if heights.is_empty() {
            return Ok(());
        }
        tracing::info!(?heights, "checking the index of an earlier release");
        let count_unread = |height| Ok(u64::from(!self.check_block(height, block_path)?));
        let counts = heights.into_par_iter().map(count_unread);
        let block_count = counts.sum::<Result<u64, GatewayError>>()?;
        if block_count > 0 {
            // Only the requests that read these blocks fail, as with an index of numbered writes.
            tracing::warn!(
                block_count,
                "cannot compare the index with damaged or missing blocks"
            );
        }
        Ok(self.flush_stripes()?)
    }

    /// Returns whether the block file has the block of `height`. A stripe's write of a block is
    /// atomic, so one of its keys proves all the others.
    fn check_block(&self, height: u64, block_path: &Path) -> Result<bool, GatewayError> {
        let report_gap =
            |index: usize| IndexError::Incomplete(self.stripes[index].store.path.clone());
        let result = self.find_result(height)?;
        let result = result.ok_or_else(|| report_gap(find_stripe(&hash_height(height))))?;
        let block = File::open(block_path).and_then(|file| result.read_block(&file));
        let kind = block.as_ref().err().map(|it| it.kind());
        if let Some(ErrorKind::InvalidData | ErrorKind::UnexpectedEof) = kind {
            return Ok(false);
        }
        let block = block.map_err(|cause| GatewayError::BlockFile {
            path: block_path.to_owned(),
            height,
            cause: cause.to_string(),
        })?;
        let mut keys = [const { None }; STRIPE_COUNT];
        for (index, (bytes, &status)) in (0..).zip(block.iter_transactions().zip(&result.statuses))
        {
            let Some(envelope) = Envelope::parse(bytes).filter(|_| Status::is_nonce_used(status))
            else {
                continue;
            };
            let mut add_key = |hash: &Hash, key| keys[find_stripe(hash)] = Some(key);
            let nonce_key = envelope.derive_validity().nonce_key;
            add_key(&nonce_key, encode_record_key(&nonce_key, height));
            let (id, position) = (envelope.compute_id(), Position { height, index });
            visit_receipt_keys(&envelope, &id, status, position, add_key);
            if keys.iter().all(Option::is_some) {
                break;
            }
        }
        for (index, key) in keys.iter().enumerate() {
            if let Some(key) = key
                && self.stripes[index].store.read_value(key)?.is_none()
            {
                return Err(report_gap(index).into());
            }
        }
        Ok(true)
    }
}
