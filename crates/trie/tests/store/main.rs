//! Compares the store with a plain map, and its roots and proofs with `nomt-core`.

mod concurrency;
mod histories;
mod loading;
mod model;
mod refusals;
