//! The optional compression of an uploaded run or batch (journal/run-compression.md), and of receipts.

use bytes::Bytes;
use kiroa_protocol::api::ApiError;
use kiroa_types::limits::MAX_BLOCK_BYTES;
use tonic::{Request, metadata::MetadataValue};

use crate::proto::{BlockResult, PreloadBatchRequest, UploadRunRequest};

/// Compression must save one in this many bytes, or it is not worth the receiver's time.
const MIN_SAVING_DIVISOR: usize = 16;
/// No LZ4 block expands by more than this factor.
const MAX_EXPANSION: usize = 255;

const RECEIPTS_ENCODING_HEADER: &str = "kiroa-receipts-encoding";
const LZ4_ENCODING: &str = "lz4";

/// Replaces an uncompressed `content` with its LZ4 block, if that is clearly smaller.
fn compress_field(content: &mut Bytes, uncompressed_bytes: &mut u32) {
    let byte_count = content.len();
    let compressed = lz4_flex::block::compress(content);
    if *uncompressed_bytes == 0 && compressed.len() < byte_count - byte_count / MIN_SAVING_DIVISOR {
        (*content, *uncompressed_bytes) = (compressed.into(), byte_count as u32);
    }
}

fn decompress_field(content: &Bytes, uncompressed_bytes: u32) -> Result<Bytes, ApiError> {
    let byte_count = uncompressed_bytes as usize;
    if byte_count == 0 {
        return Ok(content.clone());
    }
    let limit = MAX_BLOCK_BYTES.min(content.len().saturating_mul(MAX_EXPANSION));
    if byte_count > limit {
        return Err(ApiError::InvalidRequest(format!(
            "uncompressed_bytes is {byte_count}, above the limit of {limit} for this content"
        )));
    }
    let mut decompressed = vec![0; byte_count];
    let cause = match lz4_flex::block::decompress_into(content, &mut decompressed) {
        Ok(count) if count == byte_count => return Ok(decompressed.into()),
        Ok(count) => format!("it has {count}"),
        Err(error) => error.to_string(),
    };
    Err(ApiError::InvalidRequest(format!(
        "content is not an LZ4 block of uncompressed_bytes = {byte_count}: {cause}"
    )))
}

impl UploadRunRequest {
    /// Replaces an uncompressed `content` with its LZ4 block, if that is clearly smaller.
    pub fn compress_content(&mut self) {
        compress_field(&mut self.content, &mut self.uncompressed_bytes);
    }

    pub(crate) fn decompress_content(&self) -> Result<Bytes, ApiError> {
        decompress_field(&self.content, self.uncompressed_bytes)
    }
}

impl PreloadBatchRequest {
    /// Replaces an uncompressed `batch` with its LZ4 block, if that is clearly smaller.
    pub fn compress_batch(&mut self) {
        compress_field(&mut self.batch, &mut self.uncompressed_bytes);
    }

    /// Returns the batch in the ledger format.
    pub fn decompress_batch(&self) -> Result<Bytes, ApiError> {
        decompress_field(&self.batch, self.uncompressed_bytes)
    }
}

/// The form of the receipts that a call accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReceiptsEncoding {
    is_lz4: bool,
}

impl ReceiptsEncoding {
    /// Returns a request for `message` that accepts compressed receipts.
    pub fn create_lz4_request<T>(message: T) -> Request<T> {
        let mut request = Request::new(message);
        let value = MetadataValue::from_static(LZ4_ENCODING);
        (request.metadata_mut()).insert(RECEIPTS_ENCODING_HEADER, value);
        request
    }

    /// Returns what `request` accepts. An unknown encoding selects plain receipts.
    pub fn from_request<T>(request: &Request<T>) -> Self {
        let value = request.metadata().get(RECEIPTS_ENCODING_HEADER);
        Self {
            is_lz4: value.is_some_and(|it| it == LZ4_ENCODING),
        }
    }

    /// Compresses the receipts of `result`, if the call accepts that and they become clearly smaller.
    #[must_use]
    pub fn encode_result(self, mut result: BlockResult) -> BlockResult {
        if let Some(receipts) = result.receipts.as_mut().filter(|_| self.is_lz4) {
            compress_field(receipts, &mut result.uncompressed_receipts_bytes);
        }
        result
    }
}

impl BlockResult {
    pub(crate) fn decompress_receipts(&self) -> Result<Option<Bytes>, ApiError> {
        let decompress = |receipts| decompress_field(receipts, self.uncompressed_receipts_bytes);
        self.receipts.as_ref().map(decompress).transpose()
    }
}

#[cfg(test)]
mod tests {
    use kiroa_protocol::BlockRun;
    use kiroa_types::Hash;

    use super::*;

    fn compress_request(content: Vec<u8>) -> UploadRunRequest {
        let mut request = UploadRunRequest {
            content: content.into(),
            ..UploadRunRequest::default()
        };
        request.compress_content();
        request
    }

    #[test]
    fn only_redundant_content_is_compressed_and_all_content_converts_back() {
        let digests = (0..1000u32).flat_map(|index| Hash::digest(&index.to_le_bytes()).0);
        for (content, is_compressed) in [
            (vec![0; 1 << 20], true),
            (digests.collect(), false),
            (Vec::new(), false),
        ] {
            let request = compress_request(content.clone());
            assert_eq!(request.content.len() < content.len(), is_compressed);
            assert!(BlockRun::try_from(request).unwrap().run.bytes == content);
        }
    }

    #[test]
    fn compressed_batch_converts_back() {
        let batch = Bytes::from(vec![7; 1000]);
        let mut request = PreloadBatchRequest {
            batch: batch.clone(),
            uncompressed_bytes: 0,
        };
        request.compress_batch();
        assert!(request.batch.len() < 100);
        assert_eq!(request.decompress_batch(), Ok(batch));
    }

    #[test]
    fn receipts_are_compressed_only_on_request_and_convert_back() {
        for receipts in [None, Some(Bytes::new()), Some(vec![0; 1000].into())] {
            let plain = BlockResult {
                receipts: receipts.clone(),
                ..BlockResult::default()
            };
            let encode =
                |request| ReceiptsEncoding::from_request(&request).encode_result(plain.clone());
            assert_eq!(encode(Request::new(())), plain);
            let result = encode(ReceiptsEncoding::create_lz4_request(()));
            assert!(result.receipts().len() < 100);
            assert_eq!(result.decompress_receipts(), Ok(receipts));
        }
    }

    #[test]
    fn wrong_length_and_truncated_content_are_refused() {
        let valid = compress_request(vec![7; 1000]);
        for (uncompressed_bytes, content, expected) in [
            (999, valid.content.clone(), "not an LZ4 block"),
            (1001, valid.content.clone(), "it has 1000"),
            (
                1000,
                valid.content.slice(..valid.content.len() - 1),
                "not an LZ4 block",
            ),
            (1 << 20, valid.content.clone(), "above the limit"),
            (u32::MAX, vec![0; 32 << 20].into(), "above the limit"),
        ] {
            let request = UploadRunRequest {
                uncompressed_bytes,
                content,
                ..UploadRunRequest::default()
            };
            let error = BlockRun::try_from(request).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
