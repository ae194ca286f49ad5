//! The headers below the base of a cluster that was restored or imported, which that cluster lacks.

use std::{
    fs::File,
    io::{self, BufReader},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use kiroa_ledger::{GenesisRecords, Ledger};
use kiroa_reference::{PagedError, PagedReference};
use kiroa_types::{BlockFileError, BlockReader, Header, Runtime};
use tempfile::tempfile_in;

use crate::{GatewayError, GatewayOptions};

/// A height takes up to 10 bytes, and four hashes follow it.
const SLOT_BYTES: usize = 138;

fn report_scratch_file(directory: &Path, cause: io::Error) -> GatewayError {
    GatewayError::ScratchFile {
        directory: directory.to_owned(),
        detail: cause.to_string(),
    }
}

/// The headers from height 0 on, in an unnamed file.
pub(crate) struct HeaderFile {
    file: File,
    directory: PathBuf,
}

impl HeaderFile {
    fn write_header(&self, header: &Header) -> io::Result<()> {
        let mut slot = [0; SLOT_BYTES];
        postcard::to_slice(header, &mut slot).expect("a header fits its slot");
        let offset = header.version.height * SLOT_BYTES as u64;
        self.file.write_all_at(&slot, offset)
    }

    pub(crate) fn read_header(&self, height: u64) -> Result<Header, GatewayError> {
        let mut slot = [0; SLOT_BYTES];
        let result = (self.file).read_exact_at(&mut slot, height * SLOT_BYTES as u64);
        let header = result.and_then(|()| postcard::from_bytes(&slot).map_err(io::Error::other));
        header.map_err(|it| report_scratch_file(&self.directory, it))
    }
}

/// Executes the block file from `genesis` up to `base`, with the state in a scratch file. Returns
/// the headers from height 0 on, which `base` confirms.
pub(crate) fn compute_headers(
    genesis: &GenesisRecords,
    ledger: Ledger,
    base: &Header,
    options: &GatewayOptions,
) -> Result<HeaderFile, GatewayError> {
    let (base_height, block_path) = (base.version.height, &options.block_path);
    tracing::info!(
        base_height,
        "executing the blocks up to the restored height"
    );
    let report_cause = |height, cause: &dyn ToString| GatewayError::BlockFile {
        path: block_path.clone(),
        height,
        cause: format!(
            "{}; an index below the restored height {base_height} needs every block from height 1",
            cause.to_string()
        ),
    };
    let file = File::open(block_path).map_err(BlockFileError::from);
    let reader = file.and_then(|file| BlockReader::new(BufReader::new(file)));
    let mut reader = reader.map_err(|it| report_cause(1, &it))?;
    let directory = &options.index_directory;
    let report_disk = |cause| report_scratch_file(directory, cause);
    let reference = tempfile_in(directory)
        .and_then(|file| PagedReference::new(Arc::new(ledger), genesis, file));
    let mut reference = reference.map_err(report_disk)?;
    let headers = HeaderFile {
        file: tempfile_in(directory).map_err(report_disk)?,
        directory: directory.clone(),
    };
    headers
        .write_header(reference.header())
        .map_err(report_disk)?;
    for height in 1..=base_height {
        let block = reader.next();
        let block = block.ok_or_else(|| report_cause(height, &"the file ends before it"))?;
        let result = reference.execute_block(&block.map_err(|it| report_cause(height, &it))?);
        let result = result.map_err(|error| match error {
            PagedError::Refused(cause) => report_cause(height, &cause),
            PagedError::Io(cause) => report_disk(cause),
        })?;
        headers.write_header(&result.header).map_err(report_disk)?;
    }
    if reference.header() != base {
        return Err(GatewayError::Genesis {
            path: options.genesis_path.clone(),
            cause: format!(
                "with {} and rules {}, it does not give the header of the restored height {base_height}; one of them is damaged or of another chain",
                block_path.display(),
                ledger.get_rules()
            ),
        });
    }
    Ok(headers)
}
