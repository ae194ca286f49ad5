//! Execution of one slice's program, independent of the network and the state machine.

mod executor;
mod key_table;
mod linking;
mod payload;
mod slice;
mod task;

pub use executor::{DependencyMessage, ExecutionError, ExecutorInput, Progress, SliceExecutor};
pub use slice::SliceContext;
