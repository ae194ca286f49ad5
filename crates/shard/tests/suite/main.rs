//! Tests of the planner and the executor together, and of the shard state machine.

mod equivalence;
mod support;
