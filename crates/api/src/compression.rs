//! The optional compression of an uploaded run or batch (journal/run-compression.md).

use bytes::Bytes;
use kiroa_protocol::api::ApiError;
use kiroa_types::limits::MAX_BLOCK_BYTES;

use crate::proto::{PreloadBatchRequest, UploadRunRequest};

/// Compression must save one in this many bytes, or it is not worth the receiver's time.
const MIN_SAVING_DIVISOR: usize = 16;
/// No LZ4 block expands by more than this factor.
const MAX_EXPANSION: usize = 255;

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
