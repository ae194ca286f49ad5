//! Tests of the `kiroa` binary and the client library against real processes, sockets and disks.

mod agreement;
mod backup;
mod bad_input;
mod bench;
mod chaos;
mod check;
mod client;
mod failures;
mod feed;
mod fixture;
mod gateway;
mod histories;
mod leader_polls;
mod lifecycle;
mod operations;
mod process;
mod proxy;
mod recovery;
mod rules;
mod rules_schedule;
mod snapshot;
mod speculation;
mod trace;
mod uploads;
mod vectors;
mod wallet;
