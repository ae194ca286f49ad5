//! Parsing, hashing and forwarding of a block while it arrives (journal/submission-path.md).

use std::ops::Range;

use bytes::Bytes;
use kiroa_api::{encode_status, parse_required, proto};
use kiroa_coordinator::Coordinator;
use kiroa_protocol::{
    ForwardedSlice, ForwardedSliceId, SlicePlacement,
    api::{ApiError, ForwardedBlock, HashedBlock, Request, Response},
};
use kiroa_types::{BlockParser, Hash};
use tonic::Status;

use super::{
    Service,
    request_body::{MessageReader, locate_block},
};

/// A smaller block arrives in about one piece, so forwarding would only add messages.
const MIN_FORWARDED_BYTES: usize = 256 << 10;
/// Sixteen BLAKE3 chunks, which AVX-512 hashes at once.
const HASH_STEP_BYTES: usize = 16 << 10;

/// A request message that has a block.
pub(super) trait BlockRequest: prost::Message + Default {
    fn take_block(&mut self) -> Option<proto::Block>;
}

impl BlockRequest for proto::SubmitRequest {
    fn take_block(&mut self) -> Option<proto::Block> {
        self.block.take()
    }
}

impl BlockRequest for proto::SpeculateRequest {
    fn take_block(&mut self) -> Option<proto::Block> {
        self.block.take()
    }
}

/// A request with its validated block.
pub(super) struct Received<T> {
    /// The other fields.
    pub(super) message: T,
    pub(super) block: HashedBlock,
    pub(super) byte_count: usize,
}

/// Computes the batch digests of a block from ever longer prefixes.
#[derive(Default)]
struct BatchHasher {
    digests: Vec<Hash>,
    /// Holds the hashed part of the first batch without a digest.
    hasher: blake3::Hasher,
}

impl BatchHasher {
    fn hash_prefix(&mut self, prefix: &[u8], batches: &[Range<usize>]) {
        for batch in &batches[self.digests.len()..] {
            let hashed_bytes = self.hasher.count() as usize;
            if batch.end > prefix.len() {
                // An update that ends inside a SIMD group of chunks makes the next one slow.
                let end = (prefix.len() - batch.start) / HASH_STEP_BYTES * HASH_STEP_BYTES;
                self.hasher
                    .update(&prefix[batch.start..][hashed_bytes..end]);
                return;
            }
            self.hasher.update(&prefix[batch.clone()][hashed_bytes..]);
            self.digests.push(Hash(self.hasher.finalize().into()));
            self.hasher.reset();
        }
    }
}

/// Cuts a block into slices of about equal bytes, because its transaction count is not known until
/// its last batch starts.
struct Slicer {
    shards: Vec<u16>,
    min_slice_transactions: usize,
    block_bytes: usize,
    forwarded: ForwardedBlock,
}

impl Slicer {
    /// Returns the next slice if `transaction_offsets` has all of it.
    fn cut_slice(
        &mut self,
        transaction_offsets: &[u32],
        is_complete: bool,
    ) -> Option<SlicePlacement> {
        let placements = &mut self.forwarded.placements;
        let shard = *self.shards.get(placements.len())?;
        let first = (placements.last()).map_or(0, |last| {
            (last.first_transaction + last.transaction_count) as usize
        });
        let end_offset = self.block_bytes * (placements.len() + 1) / self.shards.len();
        let end = (transaction_offsets.partition_point(|&offset| (offset as usize) < end_offset))
            .max(first + self.min_slice_transactions.max(1));
        let count = transaction_offsets.len();
        let end = (end < count || (is_complete && first < count)).then_some(end.min(count))?;
        let placement = SlicePlacement {
            shard,
            first_transaction: first as u32,
            transaction_count: (end - first) as u32,
        };
        placements.push(placement);
        Some(placement)
    }
}

/// The work done on the `encoded` field of a message.
struct Upload {
    /// The field's range within the message.
    range: Range<usize>,
    parser: BlockParser,
    hasher: BatchHasher,
    /// `None` until the height is known.
    slicer: Option<Slicer>,
}

impl Upload {
    fn new(range: Range<usize>) -> Option<Self> {
        Some(Self {
            parser: BlockParser::new(range.len()).ok()?,
            range,
            hasher: BatchHasher::default(),
            slicer: None,
        })
    }

    /// Processes the new bytes of `message_prefix`. Returns `None` for an invalid block, whose error
    /// is reported once the message is complete.
    async fn process_prefix(
        mut self,
        message_prefix: &[u8],
        service: &Service<Coordinator>,
    ) -> Option<Self> {
        let prefix = &message_prefix[self.range.start..self.range.end.min(message_prefix.len())];
        self.parser.parse_prefix(prefix).ok()?;
        if let Some(context) = self.parser.context()
            && self.range.len() >= MIN_FORWARDED_BYTES
        {
            let height = context.height;
            if self.slicer.is_none() {
                self.slicer = Some(service.create_slicer(height, self.range.len()).await?);
            }
            self.forward_slices(prefix, height, service);
        }
        self.hasher.hash_prefix(prefix, self.parser.batch_ranges());
        Some(self)
    }

    fn forward_slices(&mut self, prefix: &[u8], height: u64, service: &Service<Coordinator>) {
        let (offsets, is_complete) = (
            self.parser.transaction_offsets(),
            prefix.len() == self.range.len(),
        );
        while let Some(slicer) = &mut self.slicer
            && let Some(placement) = slicer.cut_slice(offsets, is_complete)
        {
            let first = placement.first_transaction as usize;
            let range = first..first + placement.transaction_count as usize;
            let slice = ForwardedSlice {
                id: ForwardedSliceId {
                    upload_id: slicer.forwarded.upload_id,
                    slice: slicer.forwarded.placements.len() as u16 - 1,
                },
                height,
                transactions: self.parser.copy_transactions(prefix, range),
            };
            let shard = placement.shard;
            (service.driver).send_bulk_request(Request::ForwardSlice { shard, slice });
        }
    }

    /// Returns the block if `decoded`, which is from the whole `message`, is the processed field.
    fn finish_block(self, message: &Bytes, decoded: &proto::Block) -> Option<HashedBlock> {
        let Some(proto::block::Content::Encoded(encoded)) = &decoded.content else {
            return None;
        };
        if !std::ptr::eq(message.get(self.range)?, &encoded[..]) {
            return None;
        }
        let block = self.parser.finish_block(encoded.clone()).ok()?;
        let mut block = HashedBlock::from_batch_digests(block, &self.hasher.digests);
        block.forwarded = self.slicer.map(|slicer| slicer.forwarded.into());
        Some(block)
    }
}

impl Service<Coordinator> {
    async fn create_slicer(&self, height: u64, block_bytes: usize) -> Option<Slicer> {
        let request = Request::PlanForwarding { height };
        let Ok(Ok(Response::ForwardingPlan {
            shards,
            min_slice_transactions,
        })) = self.driver.send_request(request, None).await
        else {
            return None;
        };
        Some(Slicer {
            shards,
            min_slice_transactions,
            block_bytes,
            forwarded: ForwardedBlock {
                upload_id: rand::random(),
                placements: Vec::new(),
            },
        })
    }

    /// Reads the next message, or returns `None` at the end of the request.
    pub(super) async fn receive_block<T: BlockRequest>(
        &self,
        reader: &mut MessageReader,
    ) -> Result<Option<Received<T>>, Status> {
        let Some(byte_count) = reader.read_header().await? else {
            return Ok(None);
        };
        let (mut upload, mut is_located) = (None, false);
        let bytes = loop {
            if let Some(bytes) = reader.take_message(byte_count) {
                break bytes;
            }
            let prefix = reader.extend_message(byte_count).await?;
            if !is_located && let Some(range) = locate_block(prefix) {
                (upload, is_located) = (Upload::new(range), true);
            }
            if let Some(current) = upload {
                upload = current.process_prefix(prefix, self).await;
            }
        };
        let mut message = T::decode(bytes.clone())
            .map_err(|error| encode_status(ApiError::InvalidRequest(error.to_string())))?;
        let decoded = message.take_block();
        let finished = (upload.zip(decoded.as_ref()))
            .and_then(|(upload, decoded)| upload.finish_block(&bytes, decoded));
        let block = match finished {
            Some(block) => block,
            None => HashedBlock::new(parse_required("block", decoded).map_err(encode_status)?),
        };
        Ok(Some(Received {
            message,
            block,
            byte_count,
        }))
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::{Block, BlockContext, encode_batch};

    use super::*;

    #[test]
    fn digests_from_prefixes_equal_those_of_the_whole_batches() {
        let context = BlockContext {
            height: 1,
            fee_recipient: [2; 32],
        };
        let batches = [0, 100, 5 * HASH_STEP_BYTES + 1, 7, HASH_STEP_BYTES - 8]
            .map(|length| encode_batch(&[vec![length as u8; length]]));
        let block = Block::from_batches(context, &batches).unwrap();
        let bytes = block.as_bytes();
        for step in [1, 1000, 3 * HASH_STEP_BYTES, bytes.len()] {
            let mut parser = BlockParser::new(bytes.len()).unwrap();
            let mut hasher = BatchHasher::default();
            for end in (0..bytes.len()).step_by(step).chain([bytes.len(); 2]) {
                parser.parse_prefix(&bytes[..end]).unwrap();
                hasher.hash_prefix(&bytes[..end], parser.batch_ranges());
            }
            assert_eq!(
                hasher.digests,
                batches.each_ref().map(|it| Hash::digest(it))
            );
        }
    }

    /// Returns the transaction count of each slice, offering one more transaction at a time.
    fn cut_slices(offsets: &[u32], block_bytes: usize, min_count: usize) -> Vec<u32> {
        let mut slicer = Slicer {
            shards: vec![0, 1, 2, 3],
            min_slice_transactions: min_count,
            block_bytes,
            forwarded: ForwardedBlock {
                upload_id: 0,
                placements: Vec::new(),
            },
        };
        for count in 0..=offsets.len() {
            while (slicer.cut_slice(&offsets[..count], count == offsets.len())).is_some() {}
        }
        let placements = slicer.forwarded.placements.iter();
        placements.map(|it| it.transaction_count).collect()
    }

    #[test]
    fn slices_have_equal_bytes_and_the_minimum_count() {
        let even: Vec<u32> = (0..20).map(|index| index * 10).collect();
        assert_eq!(cut_slices(&even, 200, 1), [5, 5, 5, 5]);
        assert_eq!(cut_slices(&even, 200, 8), [8, 8, 4]);
        assert_eq!(cut_slices(&even, 200, 50), [20]);
        assert_eq!(cut_slices(&even, 4000, 1), [20]);
        assert_eq!(cut_slices(&[0, 190, 192, 194, 196], 200, 1), [1, 1, 1, 2]);
        assert!(cut_slices(&[], 200, 1).is_empty());
    }
}
