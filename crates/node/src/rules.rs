//! Compares the `rules` of each loaded `cluster.toml` with those that the node runs with.

use kiroa_types::Rules;

/// From `height` on, `cluster.toml` has other rules than the running node.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "cluster.toml has the rules {configured}, which differ from this node's, {running}, from height {height} on"
)]
pub(crate) struct OutdatedRules {
    pub(crate) height: u64,
    /// Whether the file's rules changed after the node's start, so that a restart may apply them.
    pub(crate) needs_restart: bool,
    configured: Rules,
    running: Rules,
}

/// The schedules of a node at its start.
pub(crate) struct StartRules {
    /// The runtime's.
    pub(crate) running: Rules,
    /// That of `cluster.toml`.
    pub(crate) configured: Rules,
}

impl StartRules {
    /// Returns the first difference between the `configured` rules and the running ones.
    pub(crate) fn find_difference(&self, configured: &Rules) -> Option<OutdatedRules> {
        let needs_restart = *configured != self.configured;
        // A program with its own schedule may continue that of the file, which is often the default.
        let last_height = match needs_restart {
            true => u64::MAX,
            false if *configured == Rules::default() => return None,
            false => configured.iter_schedule().last()?.0.max(1),
        };
        let mismatch = self.running.check_against(configured, last_height).err()?;
        Some(OutdatedRules {
            height: mismatch.first_height,
            needs_restart,
            configured: configured.clone(),
            running: mismatch.own,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_binds_every_height_once_it_changes_and_its_own_heights_before() {
        for (running, at_start, loaded, expected) in [
            ("1", "1", "1,2@9", Some((9, true))),
            ("1,2@9", "1,2@9", "1", Some((9, true))),
            ("1,2@9", "1,2@9", "1,2@20", Some((9, true))),
            ("1,2@9", "1", "1,2@9", None),
            ("1,2@9", "1", "1", None),
            ("1,2@9,3@20", "1,2@9", "1,2@9", None),
            ("1", "1,2@9", "1,2@9", Some((9, false))),
            ("1", "2", "2", Some((1, false))),
        ] {
            let rules = StartRules {
                running: running.parse().unwrap(),
                configured: at_start.parse().unwrap(),
            };
            let difference = rules.find_difference(&loaded.parse().unwrap());
            let actual = difference.map(|it| (it.height, it.needs_restart));
            assert_eq!(actual, expected, "{running} {at_start} {loaded}");
        }
    }
}
