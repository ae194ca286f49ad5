//! Parsing, hashing and forwarding of a block while it arrives (journal/submission-path.md).

use std::ops::Range;

use bytes::Bytes;
use kiroa_api::{encode_status, parse_hash, parse_required, proto};
use kiroa_coordinator::Coordinator;
use kiroa_protocol::{
    BlockRun,
    api::{
        ApiError, BlockContent, ManifestRun, Placement, Request, Response, RunSource,
        SubmittedBlock,
    },
};
use kiroa_types::{BlockParser, Hash, NodeId, Run, RunCutter};
use tonic::Status;

use super::{
    Service,
    request_body::{MessageReader, locate_block},
};

/// A smaller block arrives in about one piece, so forwarding would only add messages.
const MIN_FORWARDED_BYTES: usize = 256 << 10;
/// A shard whose link holds this many bytes gets no run of an arriving block, which may be far
/// from its attempt or a resubmission. The attempt sends the run instead.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// Bound on a request apart from its encoded block. The largest manifest has under 4 MiB.
const MAX_FIELD_BYTES: usize = 8 << 20;

/// A request message that has a block.
pub(super) trait BlockRequest: prost::Message + Default {
    fn take_block(&mut self) -> Option<proto::Block>;

    /// Returns the `parent_lineage` of a final block.
    fn parse_parent(&self) -> Result<Option<Hash>, ApiError> {
        Ok(None)
    }
}

impl BlockRequest for proto::SubmitRequest {
    fn take_block(&mut self) -> Option<proto::Block> {
        self.block.take()
    }

    fn parse_parent(&self) -> Result<Option<Hash>, ApiError> {
        let parse_lineage = |bytes| parse_hash("parent_lineage", bytes);
        self.parent_lineage
            .as_deref()
            .map(parse_lineage)
            .transpose()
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
    pub(super) block: SubmittedBlock,
    pub(super) byte_count: usize,
}

/// The work done on the `encoded` field of a message.
struct Upload {
    /// The field's range within the message.
    range: Range<usize>,
    parser: BlockParser,
    cutter: RunCutter,
    /// Empty if the runs are not forwarded.
    weights: Vec<(u16, u8)>,
    runs: Vec<Run>,
    manifest: Vec<ManifestRun>,
}

impl Upload {
    fn new(range: Range<usize>, placement: Placement) -> Option<Self> {
        Some(Self {
            parser: BlockParser::new(range.len()).ok()?,
            cutter: placement.create_cutter(range.len()),
            weights: match range.len() < MIN_FORWARDED_BYTES {
                true => Vec::new(),
                false => placement.weights,
            },
            range,
            runs: Vec::new(),
            manifest: Vec::new(),
        })
    }

    /// Processes the new bytes of `message_prefix`. Returns `None` for an invalid block, whose error
    /// is reported once the message is complete.
    fn process_prefix(
        mut self,
        message_prefix: &[u8],
        service: &Service<Coordinator>,
    ) -> Option<Self> {
        let prefix = &message_prefix[self.range.start..self.range.end.min(message_prefix.len())];
        self.parser.parse_prefix(prefix).ok()?;
        while let Some(run) = self.cutter.cut_arriving_run(&self.parser, prefix) {
            let scheduler = service.driver.resources.run_scheduler.as_ref();
            let shard = scheduler.and_then(|it| it.lock().choose_shard(&self.weights));
            let shard = shard.filter(|&shard| {
                (service.driver).count_backlog_bytes(NodeId::Shard(shard)) < MAX_BACKLOG_BYTES
            });
            if let Some(shard) = shard {
                let (height, run) = (self.parser.context()?.height, run.clone());
                let run = BlockRun { height, run };
                (service.driver).send_bulk_request(Request::ForwardRun { shard, run });
            }
            self.manifest.push(ManifestRun::describe(&run, shard).ok()?);
            self.runs.push(run);
        }
        Some(self)
    }

    /// Returns the block if `decoded`, which is from the whole `message`, is the processed field.
    fn finish_block(self, message: &Bytes, decoded: &proto::Block) -> Option<SubmittedBlock> {
        let Some(proto::block::Content::Encoded(encoded)) = &decoded.content else {
            return None;
        };
        if !std::ptr::eq(message.get(self.range)?, &encoded[..]) {
            return None;
        }
        let source = RunSource::Coordinator(self.runs);
        SubmittedBlock::from_manifest(*self.parser.context()?, &self.manifest, source).ok()
    }
}

/// Refuses a `message` with too many bytes outside an encoded block, before prost expands them.
fn check_field_bytes(message: &[u8]) -> Result<(), Status> {
    let block = locate_block(message).and_then(|range| message.get(range));
    let byte_count = message.len() - block.map_or(0, <[u8]>::len);
    if byte_count > MAX_FIELD_BYTES {
        return Err(encode_status(ApiError::InvalidRequest(format!(
            "the request has {byte_count} bytes outside `block.encoded`, above the limit of {MAX_FIELD_BYTES}"
        ))));
    }
    Ok(())
}

impl Service<Coordinator> {
    /// A standby has no placement. It refuses the block later, so any cut will do.
    async fn get_placement(&self) -> Placement {
        let request = Request::GetPlacement { known_revision: 0 };
        match self.driver.send_request(request, None).await {
            Ok(Ok(Response::Placement(placement))) => placement,
            _ => Placement::default(),
        }
    }

    async fn convert_block(&self, block: Option<proto::Block>) -> Result<SubmittedBlock, ApiError> {
        match parse_required("block", block)? {
            BlockContent::Full(block) => {
                let placement = self.get_placement().await;
                let runs = placement
                    .create_cutter(block.as_bytes().len())
                    .cut_block(&block);
                SubmittedBlock::from_runs(*block.context(), runs)
            }
            BlockContent::Preloaded { context, batches } => {
                SubmittedBlock::from_batches(context, &batches)
            }
            BlockContent::Manifest { context, runs } => {
                SubmittedBlock::from_manifest(context, &runs, RunSource::Sender)
            }
        }
    }

    /// Reads the next message, or returns `None` at the end of the request.
    pub(super) async fn receive_block<T: BlockRequest>(
        &self,
        reader: &mut MessageReader,
    ) -> Result<Option<Received<T>>, Status> {
        let Some(byte_count) = reader.read_header().await? else {
            return Ok(None);
        };
        reader.reserve_buffer(byte_count, &self.block_buffers)?;
        let (mut upload, mut is_located) = (None, false);
        let bytes = loop {
            if let Some(bytes) = reader.take_message(byte_count) {
                break bytes;
            }
            let prefix = reader.extend_message(byte_count).await?;
            if !is_located && let Some(range) = locate_block(prefix) {
                (upload, is_located) = (Upload::new(range, self.get_placement().await), true);
            }
            if let Some(current) = upload {
                upload = current.process_prefix(prefix, self);
            }
        };
        check_field_bytes(&bytes)?;
        let mut message = T::decode(bytes.clone())
            .map_err(|error| encode_status(ApiError::InvalidRequest(error.to_string())))?;
        let decoded = message.take_block();
        let finished = (upload.zip(decoded.as_ref()))
            .and_then(|(upload, decoded)| upload.finish_block(&bytes, decoded));
        let mut block = match finished {
            Some(block) => block,
            None => self.convert_block(decoded).await.map_err(encode_status)?,
        };
        block.parent_lineage = message.parse_parent().map_err(encode_status)?;
        Ok(Some(Received {
            message,
            block,
            byte_count,
        }))
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;

    #[test]
    fn p5_only_an_encoded_block_may_make_a_request_large() {
        let bytes = Bytes::from(vec![0; MAX_FIELD_BYTES]);
        let manifest = proto::Manifest {
            fee_recipient: bytes.clone(),
            ..Default::default()
        };
        let [encoded, manifest] = [
            proto::block::Content::Encoded(bytes),
            proto::block::Content::Manifest(manifest),
        ]
        .map(|content| {
            let block = Some(proto::Block {
                content: Some(content),
            });
            proto::SubmitRequest {
                block,
                ..Default::default()
            }
            .encode_to_vec()
        });
        assert!(check_field_bytes(&encoded).is_ok());
        assert!(check_field_bytes(&manifest).is_err());
        assert!(check_field_bytes(&[encoded, manifest].concat()).is_err());
    }
}
