//! Parallel encoding and signing of drafts.

use std::ops::Range;

use kiroa_ed25519::{TestKey, derive_test_keys, sign_messages};
use kiroa_ledger::{
    Address, Operation, Output, SIGNATURE_DOMAIN, SyntheticAccounts, TransactionBody,
};
use kiroa_types::{Block, BlockContext, BlockError, encode_batch};
use rayon::prelude::*;

use crate::{
    draft::{BlockDraft, Defect, Draft, DraftKind},
    grinding::{FIRST_GROUND_ACCOUNT, grind_address},
};

/// The number of keys or transactions in one parallel task.
const CHUNK_SIZE: usize = 256;

/// Consecutive encoded transactions.
struct Chunk {
    bytes: Vec<u8>,
    ranges: Vec<Range<usize>>,
}

/// The accounts and the expanded keys of all signers.
pub(crate) struct Encoder {
    accounts: SyntheticAccounts,
    key_chunks: Vec<Vec<TestKey>>,
}

impl Encoder {
    pub(crate) fn new(accounts: SyntheticAccounts) -> Self {
        let chunk_size = CHUNK_SIZE as u64;
        let derive_chunk = |index: u64| {
            let end = accounts.signer_count.min((index + 1) * chunk_size);
            derive_test_keys(&accounts.derive_secrets(index * chunk_size..end))
        };
        let key_chunks = (0..accounts.signer_count.div_ceil(chunk_size))
            .into_par_iter()
            .map(derive_chunk)
            .collect();
        Self {
            accounts,
            key_chunks,
        }
    }

    fn get_key(&self, signer: u64) -> &TestKey {
        &self.key_chunks[signer as usize / CHUNK_SIZE][signer as usize % CHUNK_SIZE]
    }

    pub(crate) fn derive_addresses(
        &self,
        indexes: impl Iterator<Item = u64> + Clone,
    ) -> Vec<Address> {
        let mut addresses = self.accounts.derive_secrets(indexes.clone());
        for (address, index) in addresses.iter_mut().zip(indexes) {
            if index < self.accounts.signer_count {
                *address = *self.get_key(index).public_key();
            } else if index >= FIRST_GROUND_ACCOUNT {
                *address = grind_address(self.accounts.seed, index);
            }
        }
        addresses
    }

    pub(crate) fn build_context(&self, block: &BlockDraft) -> BlockContext {
        BlockContext {
            height: block.height,
            fee_recipient: self.derive_addresses([block.fee_recipient].into_iter())[0],
        }
    }

    fn resolve_outputs(&self, outputs: &[(u64, u64)]) -> Vec<Output> {
        let addresses = self.derive_addresses(outputs.iter().map(|(account, _)| *account));
        addresses
            .into_iter()
            .zip(outputs)
            .map(|(address, (_, amount))| Output::new(address, *amount))
            .collect()
    }

    /// Appends the body of `draft` and zeroed signatures.
    fn append_unsigned(&self, draft: &Draft, outputs: &[Output], bytes: &mut Vec<u8>) {
        let body = TransactionBody {
            chain_id: draft.chain_id,
            lane: 0,
            asset: draft.asset,
            nonce: draft.nonce,
            expiry_height: draft.expiry_height,
            fee: draft.fee,
            sender: self.get_key(draft.sender).public_key(),
            fee_payer: draft
                .fee_payer
                .map(|payer| self.get_key(payer).public_key()),
            memo: &[b'm'; 255][..draft.memo_length.into()],
            operation: match draft.kind {
                DraftKind::Transfer => Operation::Transfer(outputs),
                DraftKind::Sweep => Operation::Sweep(&outputs[0].recipient),
                DraftKind::Mint => Operation::Mint(&outputs[0]),
                DraftKind::Burn => Operation::Burn(outputs[0].amount()),
                DraftKind::SetFrozen(is_frozen) => {
                    Operation::SetFrozen(&outputs[0].recipient, is_frozen)
                }
            },
        };
        body.append_to(bytes);
        bytes.resize(bytes.len() + 64 * list_signers(draft).count(), 0);
    }

    /// Encodes `draft` with zeroed signatures.
    pub(crate) fn encode_unsigned(&self, block: &BlockDraft, draft: &Draft) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.append_unsigned(
            draft,
            &self.resolve_outputs(&block.outputs[draft.outputs.clone()]),
            &mut bytes,
        );
        bytes
    }

    /// Encodes and signs `drafts`, which is not empty.
    fn encode_chunk(&self, block: &BlockDraft, drafts: &[Draft]) -> Chunk {
        let first_output = drafts[0].outputs.start;
        let outputs = self
            .resolve_outputs(&block.outputs[first_output..drafts[drafts.len() - 1].outputs.end]);
        let (mut bytes, mut ranges) = (
            Vec::with_capacity(drafts.len() * 200),
            Vec::with_capacity(drafts.len()),
        );
        for draft in drafts {
            let start = bytes.len();
            self.append_unsigned(
                draft,
                &outputs[draft.outputs.start - first_output..][..draft.outputs.len()],
                &mut bytes,
            );
            ranges.push(start..bytes.len());
        }
        let (mut requests, mut offsets) = (Vec::new(), Vec::new());
        for (draft, range) in drafts.iter().zip(&ranges) {
            let body_end = range.end - 64 * list_signers(draft).count();
            for (index, signer) in list_signers(draft).enumerate() {
                requests.push((
                    self.get_key(signer),
                    [SIGNATURE_DOMAIN, &bytes[range.start..body_end]],
                ));
                offsets.push(body_end + 64 * index);
            }
        }
        for (signature, offset) in sign_messages(&requests).iter().zip(offsets) {
            bytes[offset..offset + 64].copy_from_slice(signature);
        }
        for (draft, range) in drafts.iter().zip(&mut ranges) {
            match draft.defect {
                Defect::None => (),
                Defect::InvalidSignature => {
                    let offset = usize::from(bytes[range.end - 33] % 31);
                    bytes[range.end - 32 + offset] ^= 1;
                }
                Defect::MissingByte => range.end -= 1,
            }
        }
        Chunk { bytes, ranges }
    }

    /// Signs and encodes batch `batch_index` of `batch_count`, which divide `block` evenly.
    fn encode_batch(&self, block: &BlockDraft, batch_index: usize, batch_count: usize) -> Vec<u8> {
        let get_start = |index: usize| index * block.transactions.len() / batch_count;
        let chunks: Vec<_> = block.transactions[get_start(batch_index)..get_start(batch_index + 1)]
            .par_chunks(CHUNK_SIZE)
            .map(|drafts| self.encode_chunk(block, drafts))
            .collect();
        let transactions: Vec<_> = chunks
            .iter()
            .flat_map(|chunk| chunk.ranges.iter().map(|range| &chunk.bytes[range.clone()]))
            .collect();
        encode_batch(&transactions)
    }

    /// Signs `block` and divides its transactions among `batch_count` batches.
    pub(crate) fn encode_block(
        &self,
        block: &BlockDraft,
        batch_count: usize,
    ) -> Result<Block, BlockError> {
        let batches: Vec<_> = (0..batch_count)
            .into_par_iter()
            .map(|batch_index| self.encode_batch(block, batch_index, batch_count))
            .collect();
        Block::from_batches(self.build_context(block), &batches)
    }
}

fn list_signers(draft: &Draft) -> impl Iterator<Item = u64> {
    std::iter::once(draft.sender).chain(draft.fee_payer)
}
