//! The headers below the base of a cluster that was restored or imported, which that cluster lacks.

use std::{fs::File, io::BufReader, sync::Arc};

use kiroa_ledger::{GenesisRecords, Ledger};
use kiroa_reference::Reference;
use kiroa_types::{BlockFileError, BlockReader, Header, Runtime};

use crate::{GatewayError, GatewayOptions};

/// Executes the block file from `genesis` up to `base`, with the whole state in memory. Returns the
/// headers from height 0 on, which `base` confirms.
pub(crate) fn compute_headers(
    genesis: &GenesisRecords,
    ledger: Ledger,
    base: &Header,
    options: &GatewayOptions,
) -> Result<Vec<Header>, GatewayError> {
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
    let mut reference = Reference::new(Arc::new(ledger), genesis);
    let mut headers = vec![*reference.header()];
    for height in 1..=base_height {
        let block = reader.next();
        let block = block.ok_or_else(|| report_cause(height, &"the file ends before it"))?;
        let result = reference.execute_block(&block.map_err(|it| report_cause(height, &it))?);
        headers.push(result.map_err(|it| report_cause(height, &it))?.header);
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
