//! The encodings of block files and blocks.

use anyhow::{Result, ensure};
use bytes::Bytes;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};

use crate::trie::{Hash, hash_parts};

pub(crate) const FILE_MAGIC: &[u8; 8] = b"KIROABK1";
const MAX_BLOCK_BYTES: usize = 64 << 20;

pub(crate) struct Cursor<'a>(pub(crate) &'a [u8]);

impl<'a> Cursor<'a> {
    pub(crate) fn read_array<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        self.0.split_off(..LENGTH)?.try_into().ok()
    }

    pub(crate) fn read_u8(&mut self) -> Option<u8> {
        self.read_array().map(u8::from_le_bytes)
    }

    pub(crate) fn read_u16(&mut self) -> Option<u16> {
        self.read_array().map(u16::from_le_bytes)
    }

    pub(crate) fn read_u32(&mut self) -> Option<u32> {
        self.read_array().map(u32::from_le_bytes)
    }

    pub(crate) fn read_u64(&mut self) -> Option<u64> {
        self.read_array().map(u64::from_le_bytes)
    }

    /// Reads a count, then that many byte strings with their lengths.
    fn read_list(&mut self) -> Option<Vec<&'a [u8]>> {
        let count = self.read_u32()?;
        let read_item = |_| {
            let length = self.read_u32()? as usize;
            self.0.split_off(..length)
        };
        (0..count).map(read_item).collect()
    }
}

/// The inverse of [`Cursor::read_list`].
pub(crate) fn encode_list(items: &[Vec<u8>]) -> Vec<u8> {
    let mut bytes = (items.len() as u32).to_le_bytes().to_vec();
    for item in items {
        bytes.extend((item.len() as u32).to_le_bytes());
        bytes.extend(item);
    }
    bytes
}

#[derive(Clone)]
pub(crate) struct Block<'a> {
    pub(crate) height: u64,
    pub(crate) fee_recipient: Hash,
    batches: Vec<&'a [u8]>,
    pub(crate) transactions: Vec<&'a [u8]>,
}

impl<'a> Block<'a> {
    pub(crate) fn decode(bytes: &'a [u8]) -> Option<Self> {
        let mut cursor = Cursor(bytes);
        let (height, fee_recipient, batches) = (
            cursor.read_u64()?,
            cursor.read_array()?,
            cursor.read_list()?,
        );
        let mut transactions = Vec::new();
        for batch in &batches {
            transactions.extend(Cursor(batch).read_list()?);
        }
        Some(Self {
            height,
            fee_recipient,
            batches,
            transactions,
        })
    }

    pub(crate) fn compute_hash(&self) -> Hash {
        let digests: Vec<_> = self
            .batches
            .iter()
            .map(|batch| hash_parts(&[batch]))
            .collect();
        let count = (digests.len() as u32).to_le_bytes();
        hash_parts(&[
            &self.height.to_le_bytes(),
            &self.fee_recipient,
            &count,
            digests.as_flattened(),
        ])
    }
}

/// Returns the rival of the encoded `block`: the same transactions with another fee recipient.
pub(crate) fn build_rival(block: &[u8]) -> Bytes {
    let mut rival = block.to_vec();
    rival[8] ^= 1;
    rival.into()
}

/// Reads the encoded blocks of a block file or pipe.
pub(crate) struct BlockReader(BufReader<Box<dyn AsyncRead + Send + Unpin>>);

impl BlockReader {
    pub(crate) async fn open(source: impl AsyncRead + Send + Unpin + 'static) -> Result<Self> {
        let mut reader = Self(BufReader::new(Box::new(source)));
        let mut magic = Vec::new();
        reader.append_bytes(&mut magic, FILE_MAGIC.len()).await?;
        ensure!(
            magic == FILE_MAGIC,
            "the block file does not start with KIROABK1"
        );
        Ok(reader)
    }

    pub(crate) async fn read_block(&mut self) -> Result<Option<Bytes>> {
        if self.0.fill_buf().await?.is_empty() {
            return Ok(None);
        }
        let mut block = Vec::new();
        self.append_bytes(&mut block, 40).await?;
        for _ in 0..self.append_u32(&mut block).await? {
            let length = self.append_u32(&mut block).await?;
            self.append_bytes(&mut block, length as usize).await?;
        }
        Ok(Some(block.into()))
    }

    async fn append_u32(&mut self, block: &mut Vec<u8>) -> Result<u32> {
        let value = self.0.read_u32_le().await?;
        block.extend(value.to_le_bytes());
        Ok(value)
    }

    async fn append_bytes(&mut self, block: &mut Vec<u8>, length: usize) -> Result<()> {
        let start = block.len();
        ensure!(
            start + length <= MAX_BLOCK_BYTES,
            "a block exceeds {MAX_BLOCK_BYTES} bytes"
        );
        block.resize(start + length, 0);
        self.0.read_exact(&mut block[start..]).await?;
        Ok(())
    }
}
