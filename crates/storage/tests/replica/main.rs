//! Tests of one replica's storage through the public API.

mod checkpoints;
mod copies;
mod crashes;
mod damage;
mod formats;
mod fuzz;
mod harness;
mod histories;
mod log;
mod older_copies;
mod ownership;
mod paging;
mod repairs;
mod retention;
mod rules;
mod salvage;
mod scrub;
mod spares;
mod startup;
mod transfer;
