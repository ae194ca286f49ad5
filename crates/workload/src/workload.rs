//! The block stream.

use std::{fmt, sync::Arc};

use kiroa_ledger::{Address, Genesis};
use kiroa_types::Block;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    WorkloadConfig, WorkloadError, WorkloadKind, adversarial::Adversary, draft::BlockDraft,
    encoding::Encoder, traffic::Traffic,
};

#[derive(Clone)]
enum Source {
    Traffic(Traffic),
    Adversary(Adversary),
}

/// An endless sequence of signed blocks from height 1. A clone continues independently.
#[derive(Clone)]
pub struct Workload {
    config: WorkloadConfig,
    genesis: Arc<Genesis>,
    encoder: Arc<Encoder>,
    source: Source,
    rng: ChaCha8Rng,
    height: u64,
}

impl Workload {
    /// Validates `config` and derives the keys of all signers, in parallel.
    pub fn new(config: WorkloadConfig) -> Result<Self, WorkloadError> {
        let genesis = config.build_genesis()?;
        Ok(Self {
            config,
            encoder: Arc::new(Encoder::new(config.get_accounts())),
            source: match config.kind {
                WorkloadKind::Adversarial => Source::Adversary(Adversary::new(config, &genesis)),
                _ => Source::Traffic(Traffic::new(config)),
            },
            genesis: Arc::new(genesis),
            rng: ChaCha8Rng::seed_from_u64(config.seed),
            height: 0,
        })
    }

    /// Returns the parameters.
    pub fn config(&self) -> &WorkloadConfig {
        &self.config
    }

    /// Returns the genesis on which the blocks execute.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// Returns the height of the last generated block.
    pub fn height(&self) -> u64 {
        self.height
    }

    /// Returns the address of account `index`.
    pub fn derive_address(&self, index: u64) -> Address {
        self.encoder.derive_addresses([index].into_iter())[0]
    }

    /// Returns a workload with the same past blocks, whose next blocks depend on `fork_seed`:
    /// rival proposals that are valid on the same state.
    pub fn create_fork(&self, fork_seed: u64) -> Self {
        let mut fork = self.clone();
        fork.rng = ChaCha8Rng::from_seed(fork.rng.random());
        fork.rng.set_stream(fork_seed);
        fork
    }

    pub(crate) fn encoder(&self) -> &Encoder {
        &self.encoder
    }

    pub(crate) fn draft_block(&mut self) -> BlockDraft {
        self.height += 1;
        let mut block = BlockDraft {
            height: self.height,
            fee_recipient: 0,
            transactions: Vec::with_capacity(self.config.transaction_count),
            outputs: Vec::with_capacity(self.config.transaction_count),
        };
        match &mut self.source {
            Source::Traffic(traffic) => traffic.fill_block(&mut self.rng, &mut block),
            Source::Adversary(adversary) => {
                adversary.fill_block(&mut self.rng, &self.encoder, &mut block)
            }
        }
        block
    }

    /// Generates the next block, signing in parallel. It fails only if the transactions exceed the
    /// block size limit.
    pub fn generate_block(&mut self) -> Result<Block, WorkloadError> {
        let draft = self.draft_block();
        Ok(self.encoder.encode_block(&draft, self.config.batch_count)?)
    }

    /// Advances by one block without signing it.
    pub fn skip_block(&mut self) {
        self.draft_block();
    }

    /// Returns the same as `block_count` calls of [`Self::generate_block`], but signs earlier blocks
    /// while it drafts later ones.
    pub fn generate_blocks(&mut self, block_count: usize) -> Result<Vec<Block>, WorkloadError> {
        let (encoder, batch_count) = (Arc::clone(&self.encoder), self.config.batch_count);
        let mut results = vec![None; block_count];
        rayon::in_place_scope(|scope| {
            for result in &mut results {
                let (draft, encoder) = (self.draft_block(), &encoder);
                scope.spawn(move |_| *result = Some(encoder.encode_block(&draft, batch_count)));
            }
        });
        Ok(results.into_iter().flatten().collect::<Result<_, _>>()?)
    }
}

impl fmt::Debug for Workload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Workload")
            .field("config", &self.config)
            .field("height", &self.height)
            .finish_non_exhaustive()
    }
}
