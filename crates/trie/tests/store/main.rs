//! Compares the store with a plain map, and its roots and proofs with `nomt-core`.

mod concurrency;
mod distant_versions;
mod early;
mod files;
mod ground_keys;
mod histories;
mod loading;
mod model;
mod paged_histories;
mod paging;
mod preparation;
mod refusals;
#[expect(unreachable_pub, reason = "the fuzz crate exports its function")]
mod segment_check;
