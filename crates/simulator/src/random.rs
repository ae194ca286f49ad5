//! The seeded source of every random choice.

use std::time::Duration;

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

pub(crate) const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

pub(crate) const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A generator whose output is the same on every platform.
pub(crate) struct Random(ChaCha8Rng);

impl Random {
    /// Generators with different `stream` values are independent.
    pub(crate) fn new(seed: u64, stream: u64) -> Self {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        generator.set_stream(stream);
        Self(generator)
    }

    pub(crate) fn draw_u64(&mut self) -> u64 {
        self.0.random()
    }

    pub(crate) fn draw_hash(&mut self) -> kiroa_types::Hash {
        kiroa_types::Hash(self.0.random())
    }

    pub(crate) fn draw_bool(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    /// Draws uniformly from `min..=max`.
    pub(crate) fn draw_between(&mut self, min: u64, max: u64) -> u64 {
        self.0.random_range(min..=max)
    }

    /// Draws uniformly from `0..length`.
    pub(crate) fn draw_index(&mut self, length: usize) -> usize {
        self.0.random_range(0..length as u64) as usize
    }

    pub(crate) fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.draw_index(items.len())].clone()
    }

    pub(crate) fn shuffle_items<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.0);
    }

    /// Draws uniformly from zero to `max`.
    pub(crate) fn draw_delay(&mut self, max: Duration) -> Duration {
        micros(self.draw_between(0, max.as_micros() as u64))
    }

    /// Draws from `min..=max` so that every power of two is about equally likely.
    pub(crate) fn draw_log_uniform(&mut self, min: Duration, max: Duration) -> Duration {
        let (min, max) = (min.as_micros().max(1) as u64, max.as_micros() as u64);
        let lower = min << self.draw_between(0, (max / min).max(1).ilog2().into());
        micros(self.draw_between(lower, (2 * lower).min(max).max(lower)))
    }
}

/// Returns `bytes` with one to three edits that `seed` determines. The edits favour the values
/// that length and tag fields reject.
pub fn mutate_bytes(bytes: &[u8], seed: u64) -> Vec<u8> {
    /// The largest `u64` as a variable-length integer.
    const MAX_VARINT: [u8; 10] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1];
    let mut random = Random::new(seed, 3);
    let mut bytes = bytes.to_vec();
    for _ in 0..random.choose_item(&[1, 1, 1, 2, 3]) {
        let window = random
            .choose_item(&[64, usize::MAX, usize::MAX])
            .min(bytes.len());
        let start = random.draw_index(window + 1);
        let (removed_count, inserted) = match random.draw_index(12) {
            0 => (usize::MAX, Vec::new()),
            1 => (1, Vec::new()),
            2 => (0, vec![random.draw_u64() as u8]),
            3 => (1, MAX_VARINT.to_vec()),
            4 => (4, vec![0xff; 4]),
            5 => (8, vec![random.choose_item(&[0, 0xff]); 8]),
            6..=8 => (
                1,
                vec![bytes.get(start).unwrap_or(&0) ^ (1 << random.draw_index(8))],
            ),
            _ => (1, vec![random.choose_item(&[0, 1, 2, 3, 0x7f, 0xff])]),
        };
        bytes.splice(
            start..start.saturating_add(removed_count).min(bytes.len()),
            inserted,
        );
    }
    bytes
}
