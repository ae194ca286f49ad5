//! The `ledger` command: comparing the `kiroa` program with the checker's ledger on generated chains.

use std::{collections::BTreeMap, fs, path::Path, process::Command};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use serde::Deserialize;

use crate::{
    block::{Block, FILE_MAGIC},
    generator::Generator,
    history::Outcome,
    model::{ExecutedBlock, Model, Rules, Status},
};

const BLOCK_COUNT: u64 = 40;
const BLOCK_TRANSACTION_COUNT: usize = 150;

/// The number of transactions by kind and status. Malformed ones have no kind.
type StatusCounts = BTreeMap<(Option<u8>, Status), u64>;

#[derive(clap::Args)]
pub(crate) struct ComparisonArguments {
    /// The seed of the first chain; each further chain has the next one
    #[arg(long, default_value_t = 1)]
    seed: u32,
    /// The number of chains, each of about 5,400 transactions
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..))]
    chains: u32,
}

/// A line of `kiroa reference`.
#[derive(Deserialize)]
struct ReferenceLine {
    statuses: Vec<u8>,
    #[serde(flatten)]
    outcome: Outcome,
}

/// A generated chain with the results of the checker's ledger.
struct Chain {
    rules: Rules,
    genesis: String,
    blocks: Vec<(Vec<u8>, ExecutedBlock)>,
    status_counts: StatusCounts,
}

fn read_output(command: &mut Command) -> Result<String> {
    let output = command
        .output()
        .with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(String::from_utf8(output.stdout)?)
}

impl Chain {
    fn generate(seed: u64) -> Result<Self> {
        let rules = match seed % 8 {
            0 => Rules::Original,
            1 | 3 | 5 | 7 => Rules::Native,
            _ => Rules::Upgraded(2 + seed / 2 % (BLOCK_COUNT / 2)),
        };
        let (mut generator, genesis) = Generator::create_chain(seed, rules)?;
        let mut model = Model::load_genesis(&genesis, Some(rules))?;
        let (mut blocks, mut status_counts) = (Vec::new(), StatusCounts::new());
        for _ in 0..BLOCK_COUNT {
            let bytes = generator.generate_block(BLOCK_TRANSACTION_COUNT);
            let block = Block::decode(&bytes).context("a generated block is wrongly framed")?;
            let executed = model.execute_block(&block)?;
            for (bytes, &(_, status)) in block.transactions.iter().zip(&executed.receipts.receipts)
            {
                let kind = bytes.first().filter(|_| status != Status::Malformed);
                *status_counts.entry((kind.copied(), status)).or_default() += 1;
            }
            blocks.push((bytes, executed));
        }
        Ok(Self {
            rules,
            genesis,
            blocks,
            status_counts,
        })
    }

    /// Writes the chain to `directory`, and compares each line of `kiroa reference`.
    fn compare_results(&self, program: &Path, directory: &Path) -> Result<()> {
        let (genesis_path, block_path) =
            (directory.join("genesis.json"), directory.join("blocks.bin"));
        fs::write(&genesis_path, &self.genesis)?;
        let blocks = self.blocks.iter().flat_map(|(bytes, _)| bytes);
        fs::write(
            &block_path,
            Vec::from_iter(FILE_MAGIC.iter().chain(blocks).copied()),
        )?;
        let mut command = Command::new(program);
        command.args(["reference", "--json", "--statuses", "--commitments"]);
        command.args(["--rules", &self.rules.to_string()]);
        command.arg("--genesis").arg(genesis_path);
        let output = read_output(command.arg("--blocks").arg(block_path))?;
        let line_count = output.lines().count();
        ensure!(
            line_count == self.blocks.len(),
            "expected {} lines, found {line_count}",
            self.blocks.len()
        );
        for (line, (bytes, expected)) in output.lines().zip(&self.blocks) {
            let ReferenceLine { statuses, outcome } = serde_json::from_str(line)?;
            let mut pairs = expected.receipts.receipts.iter().zip(&statuses).enumerate();
            if let Some((index, ((_, expected), actual))) =
                pairs.find(|(_, (expected, actual))| expected.1 as u8 != **actual)
            {
                let block = Block::decode(bytes).expect("the model has decoded it");
                bail!(
                    "transaction {index} of block {} has status {actual}, expected {expected:?}: {}",
                    block.height,
                    hex::encode(block.transactions[index])
                );
            }
            let actual = Outcome {
                receipts: Some(hex::encode(statuses)),
                // The line has no lineage, but its header hash covers that.
                lineage: expected.outcome.lineage.clone(),
                ..outcome
            };
            ensure!(
                actual == expected.outcome,
                "expected {:?}, found {actual:?}",
                expected.outcome
            );
        }
        Ok(())
    }

    /// Lets `kiroa verify` check the proof of the last successful transaction of some blocks.
    fn verify_proofs(&self, program: &Path, directory: &Path) -> Result<()> {
        let path = directory.join("proof.txt");
        for (_, ExecutedBlock { outcome, receipts }) in self.blocks.iter().step_by(10) {
            let is_provable = |&(id, status): &_| id != [0; 32] && status == Status::Success;
            let Some(index) = receipts.receipts.iter().rposition(is_provable) else {
                continue;
            };
            fs::write(&path, hex::encode(receipts.build_proof(index)))?;
            let mut command = Command::new(program);
            command.arg("verify").arg(&path).arg("--trusted-commitment");
            let output = read_output(command.args(&outcome.commitment))?;
            let id = hex::encode(receipts.receipts[index].0);
            ensure!(
                output.contains(&id),
                "expected a receipt of {id}, found {output}"
            );
        }
        Ok(())
    }
}

impl ComparisonArguments {
    /// The files of a chain remain in `output_directory` only if its results differ.
    pub(crate) fn compare_chains(&self, program: &Path, output_directory: &Path) -> Result<()> {
        let compare_chain = |index: u32| {
            let seed = u64::from(self.seed) + u64::from(index);
            let directory = output_directory.join(format!("seed-{seed}"));
            fs::create_dir(&directory)?;
            let chain = Chain::generate(seed).with_context(|| format!("with seed {seed}"))?;
            chain
                .compare_results(program, &directory)
                .and_then(|()| chain.verify_proofs(program, &directory))
                .with_context(|| {
                    format!(
                        "the chain of rules {} in {} differs",
                        chain.rules,
                        directory.display()
                    )
                })?;
            fs::remove_dir_all(directory)?;
            Ok(chain.status_counts)
        };
        let chains = (0..self.chains).into_par_iter().map(compare_chain);
        let mut kinds = BTreeMap::<_, BTreeMap<_, u64>>::new();
        for ((kind, status), count) in chains.collect::<Result<Vec<_>>>()?.into_iter().flatten() {
            *kinds.entry(kind).or_default().entry(status).or_default() += count;
        }
        for (kind, counts) in &kinds {
            let name = kind.map_or("no kind".into(), |kind| format!("kind {kind}"));
            println!("{name}: {counts:?}");
        }
        let total: u64 = kinds.values().flat_map(BTreeMap::values).sum();
        println!("{total} transactions of {} chains agree", self.chains);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn generated_chains_have_every_status_and_a_success_of_every_kind() -> Result<()> {
        let mut pairs = Vec::new();
        for seed in [1, 2] {
            pairs.extend(Chain::generate(seed)?.status_counts.into_keys());
        }
        let statuses = BTreeSet::from_iter(pairs.iter().map(|(_, status)| *status as u8));
        assert_eq!(statuses, BTreeSet::from_iter(0..=16));
        pairs.retain(|(_, status)| *status == Status::Success);
        let kinds = BTreeSet::from_iter(pairs.iter().flat_map(|(kind, _)| *kind));
        assert_eq!(kinds, (0..=4).chain(16..=24).chain([0xff]).collect());
        Ok(())
    }
}
