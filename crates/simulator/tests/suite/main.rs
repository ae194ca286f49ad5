//! Whole clusters under seeded and named faults, and mutation fuzzing of the decoders.

mod client_crashes;
mod congestion;
mod decoder_checks;
mod decoders;
mod elections;
mod eviction;
mod healthy_cluster;
mod hung_shards;
mod membership;
mod mixed_rules;
mod moves;
mod partial_failures;
mod preloading;
mod production_cases;
mod quorums;
mod recoveries;
mod regressions;
mod replica_changes;
mod replication;
mod restarts;
mod schedules;
mod seeds;
mod slow_paths;
mod support;
mod takeovers;
mod vectors;
