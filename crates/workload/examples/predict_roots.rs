//! Prints the results of long chains of transfers as lines for `kiroa bench --expected`.

use std::error::Error;

use clap::Parser;
use kiroa_reference::{DEFAULT_PASS_RECORD_COUNT, StateChanges, compute_state_roots};
use kiroa_types::{Hash, Partitioning};
use kiroa_workload::{BlockSeries, StatePrediction, WorkloadConfig, WorkloadKind};

/// Print the roots at the end of each chain, without executing a transaction.
#[derive(Parser)]
struct Arguments {
    /// As for `kiroa generate`.
    #[arg(long)]
    accounts: u64,
    /// As for `kiroa generate`.
    #[arg(long)]
    signers: u64,
    /// As for `kiroa reference`.
    #[arg(long, default_value_t = DEFAULT_PASS_RECORD_COUNT)]
    pass_keys: u64,
    /// A workload with one or two series of blocks, such as drifting,3000x60000,200x300000.
    #[arg(required = true)]
    chains: Vec<String>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let base_config = WorkloadConfig {
        signer_count: arguments.signers,
        ..WorkloadConfig::new(WorkloadKind::Uniform, 1, arguments.accounts, 0)
    };
    let (mut blocks, mut states) = (Vec::new(), Vec::new());
    for chain in &arguments.chains {
        let mut fields = chain.split(',');
        let kind = fields.next().unwrap_or_default().parse()?;
        let series = fields
            .map(str::parse)
            .collect::<Result<Vec<BlockSeries>, _>>()?;
        let (&[first @ last] | &[first, last]) = &series[..] else {
            return Err(format!("chain {chain} must have one or two series").into());
        };
        let mut prediction = StatePrediction::new(WorkloadConfig {
            kind,
            transaction_count: last.transaction_count,
            initial_blocks: Some(first),
            ..base_config
        })?;
        let height = series.iter().map(|it| it.block_count).sum();
        prediction.advance_to(height);
        states.push(StateChanges::from_sorted_records(prediction.list_records()));
        blocks.push((
            chain,
            height,
            Hash::digest(&vec![0; last.transaction_count]),
        ));
        eprintln!("predicted the state after {chain}");
    }
    let all_roots = compute_state_roots(
        &base_config.build_genesis()?,
        &states,
        Partitioning::new(1).expect("1 is a power of two"),
        arguments.pass_keys,
        &|pass, pass_count| eprintln!("scanned {pass} of {pass_count} parts of the genesis"),
    );
    for ((chain, height, receipts_root), roots) in blocks.into_iter().zip(all_roots) {
        let state_root = roots.state_root;
        println!(
            r#"{{"chain":"{chain}","height":{height},"state_root":"{state_root}","receipts_root":"{receipts_root}"}}"#
        );
    }
    Ok(())
}
