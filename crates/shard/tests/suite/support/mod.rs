//! Fixtures that the tests share.

pub(crate) mod cluster;
pub(crate) mod pipeline;
pub(crate) mod toy;

use kiroa_reference::Reference;
use kiroa_shard::ExecutionError;

impl pipeline::Pipeline {
    /// Runs `slice` until it lacks an input.
    pub(crate) fn run_slice(
        &mut self,
        slice: usize,
        reference: &Reference,
    ) -> Result<(), ExecutionError> {
        while self.executors[slice].is_runnable() {
            let progress = self.executors[slice].run_steps()?;
            self.route_progress(slice, progress, reference);
        }
        Ok(())
    }
}
