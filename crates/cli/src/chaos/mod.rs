//! Fault injection into real processes under load, and the check of what the clients observed.

mod checker;
mod faults;
mod findings;
mod history;
mod injector;
mod observer;
mod run;

pub(crate) use faults::FaultKind;
pub(crate) use findings::Findings;
pub(crate) use history::History;
pub(crate) use run::{ChaosArguments, run_chaos};
