//! The block that consensus orders.

use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, Encode, EncodeSize, Error, Read, ReadExt, Write};
use commonware_consensus::{BoundedBlock, Heightable, types::Height};
use commonware_cryptography::{Digested, Digestible, blake3::Digest};
use kiroa_types::{Block, Hash, Header, StateVersion};

const MAX_PAYLOAD_BYTES: usize = 4 << 20;
/// The parent, two heights, the proposer and four hashes.
const FIXED_BYTES: usize = 32 + 2 * 8 + 2 + 4 * 32;

/// A Kiroa block with the result of its execution, so a vote for it is a vote for its roots.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct ConsensusBlock {
    pub(crate) parent: Digest,
    /// Counts all consensus blocks, whereas the height in `header` counts those with a payload.
    pub(crate) height: u64,
    /// The index that the proposer claims; it is only displayed.
    pub(crate) proposer: u16,
    /// The executor's header after `payload`, or the parent's without one.
    pub(crate) header: Header,
    /// `None` if the proposer's cluster could not execute a block in time.
    pub(crate) payload: Option<Block>,
}

impl ConsensusBlock {
    pub(crate) fn from_genesis(header: Header) -> Self {
        Self {
            parent: Digest([0; 32]),
            height: 0,
            proposer: 0,
            header,
            payload: None,
        }
    }

    pub(crate) fn into_digested(self) -> Digested<Self> {
        let digest = self.digest();
        Digested::precomputed(self, digest)
    }

    /// An encoded Kiroa block is never empty, so no bytes mean no payload.
    fn encode_payload(&self) -> Bytes {
        (self.payload.as_ref()).map_or_else(Bytes::new, |block| block.as_bytes().clone())
    }
}

impl Write for ConsensusBlock {
    fn write(&self, buffer: &mut impl BufMut) {
        let Header {
            version,
            block_hash,
            state_root,
            receipts_root,
        } = self.header;
        self.parent.write(buffer);
        self.height.write(buffer);
        self.proposer.write(buffer);
        version.height.write(buffer);
        for hash in [version.lineage, block_hash, state_root, receipts_root] {
            hash.0.write(buffer);
        }
        self.encode_payload().write(buffer);
    }
}

impl Read for ConsensusBlock {
    type Cfg = ();

    fn read_cfg(buffer: &mut impl Buf, (): &()) -> Result<Self, Error> {
        let (parent, height, proposer) = (
            Digest::read(buffer)?,
            u64::read(buffer)?,
            u16::read(buffer)?,
        );
        let header = Header {
            version: StateVersion {
                height: u64::read(buffer)?,
                lineage: read_hash(buffer)?,
            },
            block_hash: read_hash(buffer)?,
            state_root: read_hash(buffer)?,
            receipts_root: read_hash(buffer)?,
        };
        let bytes = Bytes::read_cfg(buffer, &(..=MAX_PAYLOAD_BYTES).into())?;
        let payload = (!bytes.is_empty())
            .then(|| Block::parse(bytes))
            .transpose()
            .map_err(|cause| Error::Wrapped("ConsensusBlock payload", cause.into()))?;
        Ok(Self {
            parent,
            height,
            proposer,
            header,
            payload,
        })
    }
}

fn read_hash(buffer: &mut impl Buf) -> Result<Hash, Error> {
    <[u8; 32]>::read(buffer).map(Hash)
}

impl EncodeSize for ConsensusBlock {
    fn encode_size(&self) -> usize {
        FIXED_BYTES + self.encode_payload().encode_size()
    }
}

impl BoundedBlock for ConsensusBlock {
    fn max_encode_size((): &()) -> usize {
        FIXED_BYTES + MAX_PAYLOAD_BYTES.encode_size() + MAX_PAYLOAD_BYTES
    }
}

impl Digestible for ConsensusBlock {
    type Digest = Digest;

    fn digest(&self) -> Digest {
        Digest(Hash::digest(&self.encode()).0)
    }
}

impl Heightable for ConsensusBlock {
    fn height(&self) -> Height {
        Height::new(self.height)
    }
}

impl commonware_consensus::Block for ConsensusBlock {
    fn parent(&self) -> Digest {
        self.parent
    }
}

#[cfg(test)]
mod tests {
    use commonware_codec::DecodeExt;

    use super::*;
    use crate::payments::PaymentSource;

    #[test]
    fn decoding_inverts_encoding_and_refuses_truncation() {
        let mut block = ConsensusBlock::from_genesis(Header::from_genesis_root(Hash([1; 32])));
        let context = kiroa_types::BlockContext {
            height: 1,
            fee_recipient: [1; 32],
        };
        let batch = kiroa_types::encode_batch(&PaymentSource::new().sign_payments(0));
        for payload in [None, Some(Block::from_batches(context, &[batch]).unwrap())] {
            block.payload = payload;
            let bytes = block.encode();
            assert!(ConsensusBlock::decode(bytes.slice(..bytes.len() - 1)).is_err());
            assert_eq!(ConsensusBlock::decode(bytes).unwrap(), block);
        }
    }
}
