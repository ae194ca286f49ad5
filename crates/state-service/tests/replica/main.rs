//! Scenarios for one partition's replicas, driven through their endpoints in virtual time. The
//! tests act as the coordinators and the shards.

mod builds;
mod catch_up;
mod cluster;
mod damage;
mod divergence;
mod epochs;
mod execution;
mod leader;
mod maintenance;
mod memory;
mod paging;
mod progress;
mod queries;
mod recovery;
mod reports;
mod restarts;
mod startup;
mod unexpected;
