//! The comparison of several validators that executed the same blocks.

mod comparison;
mod record;

pub(crate) use comparison::Comparison;
pub(crate) use record::{Record, RecordLine};
