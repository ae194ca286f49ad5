//! Spreads the bulk threads of a host's shards over its cores.
//!
//! They all wake within a millisecond, while I/O threads occupy many cores, so the kernel may queue
//! several on one core (`journal/signature-backends.md`).

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// The core on which one thread starts its jobs.
pub(crate) struct HomeCore {
    core: usize,
    allowed_cores: CpuSet,
}

impl HomeCore {
    /// Selects entry `index`, cyclically, of the cores that the calling thread may use.
    pub(crate) fn select_core(index: usize) -> Option<Self> {
        let allowed_cores = sched_getaffinity(None).ok()?;
        let core = (0..CpuSet::MAX_CPU)
            .filter(|&core| allowed_cores.is_set(core))
            .nth(index.checked_rem(allowed_cores.count() as usize)?)?;
        Some(Self {
            core,
            allowed_cores,
        })
    }

    /// Moves the calling thread to the core. The kernel may move it again afterwards.
    pub(crate) fn migrate_thread(&self) {
        if sched_getcpu() != self.core {
            let mut only_home = CpuSet::new();
            only_home.set(self.core);
            // After a failure the thread runs where it is, which affects only speed.
            let _ = sched_setaffinity(None, &only_home);
            let _ = sched_setaffinity(None, &self.allowed_cores);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn migration_keeps_the_allowed_cores() {
        let expected = sched_getaffinity(None).unwrap();
        for index in [0, 1, 5000] {
            let home_core = HomeCore::select_core(index).unwrap();
            assert!(expected.is_set(home_core.core));
            home_core.migrate_thread();
            assert_eq!(sched_getaffinity(None).unwrap(), expected);
        }
    }
}
