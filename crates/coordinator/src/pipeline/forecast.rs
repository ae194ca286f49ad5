//! The fingerprint seed of new chains, and its announcement to the shards that prepare batches.

use std::collections::BTreeSet;

use kiroa_protocol::{ChainForecast, Message, Outbox};
use kiroa_types::{Hash, NodeId};

use crate::Coordinator;

/// The seeds of one epoch.
#[derive(Default)]
pub(super) struct Forecaster {
    epoch: u64,
    /// Unknown outside this process, so senders cannot search for colliding fingerprints.
    secret: Hash,
    /// The seed of the next chain.
    seed: Hash,
    /// The number of chains that have started with `seed`.
    chain_count: usize,
    announced: Option<ChainForecast>,
    subscribers: BTreeSet<u16>,
    /// The last argument of [`Self::poll_idle_commit`].
    idle_height: u64,
}

impl Forecaster {
    pub(super) fn new(epoch: u64, incarnation: u64) -> Self {
        let secret = Hash::digest_parts(&[&incarnation.to_le_bytes(), &epoch.to_le_bytes()]);
        Self {
            epoch,
            secret,
            seed: Hash::digest(&secret.0),
            ..Self::default()
        }
    }

    /// Returns the seed of a new chain. It serves `chains_per_seed` chains if shards prepare batches
    /// with it, and otherwise one.
    ///
    /// The seed changes at the start of a chain, because the next block is then furthest away, and
    /// the shards have the most time to derive their remaining batches again.
    pub(super) fn take_seed(&mut self, chains_per_seed: usize) -> Hash {
        let seed = self.seed;
        self.chain_count += 1;
        if !self.has_subscribers() || self.chain_count >= chains_per_seed {
            (self.seed, self.chain_count) = (Hash::digest_parts(&[&self.secret.0, &seed.0]), 0);
        }
        seed
    }

    pub(super) fn has_subscribers(&self) -> bool {
        !self.subscribers.is_empty()
    }

    /// Sends `shard` the forecasts for the rest of the epoch.
    pub(super) fn add_subscriber(&mut self, shard: u16, outbox: &mut Outbox<Coordinator>) {
        self.subscribers.insert(shard);
        self.repeat_forecast(shard, outbox);
    }

    /// Sends the last forecast to `shard`, if that has subscribed.
    pub(super) fn repeat_forecast(&self, shard: u16, outbox: &mut Outbox<Coordinator>) {
        if let Some(forecast) = self.announced
            && self.subscribers.contains(&shard)
            && outbox.get_protocol_version() >= 7
        {
            outbox.send_message(NodeId::Shard(shard), Message::ChainForecast(forecast));
        }
    }

    /// Returns whether subscribers await the news that the next block will read at `committed_height`.
    pub(super) fn poll_idle_commit(&mut self, committed_height: u64) -> bool {
        std::mem::replace(&mut self.idle_height, committed_height) != committed_height
            && self.has_subscribers()
    }

    /// Announces the seed and `executor` of the next block, if either has changed. The seed is
    /// `chain_seed` if that block will probably join a chain, and else that of a new one.
    pub(super) fn announce_forecast(
        &mut self,
        (chain_seed, executor): (Option<Hash>, u16),
        outbox: &mut Outbox<Coordinator>,
    ) {
        let seed = chain_seed.unwrap_or(self.seed);
        if (self.announced).is_some_and(|it| (it.seed, it.executor) == (seed, executor)) {
            return;
        }
        self.announced = Some(ChainForecast {
            epoch: self.epoch,
            revision: self.announced.map_or(0, |it| it.revision + 1),
            seed,
            executor,
        });
        for &shard in &self.subscribers {
            self.repeat_forecast(shard, outbox);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chains_share_a_seed_only_for_a_subscriber_and_up_to_the_limit() {
        let mut forecaster = Forecaster::new(1, 2);
        assert_ne!(forecaster.take_seed(3), forecaster.take_seed(3));
        forecaster.add_subscriber(0, &mut Outbox::default());
        let seeds = [(); 7].map(|()| forecaster.take_seed(3));
        let run_lengths = seeds.chunk_by(Hash::eq).map(<[_]>::len);
        assert_eq!(Vec::from_iter(run_lengths), [3, 3, 1]);
    }

    #[test]
    fn forecast_has_the_seed_of_a_growing_chain_and_then_the_next_one() {
        let (mut forecaster, outbox) = (Forecaster::new(1, 2), &mut Outbox::default());
        let chain_seed = forecaster.take_seed(1);
        let seeds = [Some(chain_seed), None].map(|chain_seed| {
            forecaster.announce_forecast((chain_seed, 0), outbox);
            forecaster.announced.unwrap().seed
        });
        assert_eq!(seeds, [chain_seed, forecaster.take_seed(1)]);
    }
}
