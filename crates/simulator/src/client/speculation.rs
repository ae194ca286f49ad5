//! Proposals, forks, finalization and abandonment.

use kiroa_protocol::{Timestamp, api::Request};
use kiroa_types::StateVersion;

use super::Client;
use crate::{checker::Checker, report::CheckResult};

impl Client<'_> {
    pub(super) fn act_on_proposals(
        &mut self,
        now: Timestamp,
        checker: &mut Checker,
    ) -> CheckResult {
        if self.proposals.is_empty() || self.random.draw_bool(0.4) {
            let count = self
                .random
                .choose_item(&[1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 12]);
            return (0..count).try_for_each(|_| self.propose_block(checker));
        }
        let profile = self.scenario.client;
        let version = self.random.choose_item(&self.proposals);
        if self.random.draw_bool(1.0 - profile.abandonment_probability) {
            return self.finalize_proposal(now, version, checker);
        }
        checker.coverage.count_event("client.abandonment");
        self.send_request(
            self.coordinator,
            Request::Abandon {
                height: version.height,
            },
        );
        if self.random.draw_bool(profile.reproposal_probability) {
            // Aborting retires an attempt, never a session.
            self.proposals
                .retain(|other| other.height < version.height || *other == version);
            return self.send_proposal(version, checker);
        }
        self.proposals.retain(|other| other.height < version.height);
        Ok(())
    }

    /// Drops every proposal on whichever coordinator is active.
    pub(crate) fn abandon_proposals(&mut self) {
        for coordinator in 0..self.scenario.topology.coordinator_count {
            self.send_request(coordinator, Request::Abandon { height: 0 });
        }
    }

    fn propose_block(&mut self, checker: &mut Checker) -> CheckResult {
        let parent_index = self.random.draw_index(self.proposals.len() + 1);
        let parent = self
            .proposals
            .get(parent_index)
            .copied()
            .unwrap_or(self.get_tip());
        let Some(version) = self.build_version(parent, checker)? else {
            return Ok(());
        };
        if self
            .proposals
            .iter()
            .any(|other| other.height == version.height)
        {
            checker.coverage.count_event("client.rival_proposal");
        }
        checker.declare_speculative(version)?;
        self.proposals.push(version);
        self.send_proposal(version, checker)
    }

    fn send_proposal(&mut self, version: StateVersion, checker: &mut Checker) -> CheckResult {
        let parent = checker.oracle.get_version(version)?.parent;
        let is_implicit = parent == self.get_tip() && self.random.draw_bool(0.5);
        let block = self.encode_block(version, checker)?;
        self.send_request(
            self.coordinator,
            Request::Speculate {
                block,
                parent_lineage: (!is_implicit).then_some(parent.lineage),
            },
        );
        Ok(())
    }

    /// Makes `version` and its ancestors final, by `Finalize` or by submitting their blocks.
    fn finalize_proposal(
        &mut self,
        now: Timestamp,
        version: StateVersion,
        checker: &mut Checker,
    ) -> CheckResult {
        let tip_height = self.get_tip().height;
        for ancestor in checker.oracle.list_path(tip_height, version)? {
            checker.declare_final(ancestor)?;
            self.chain.push(ancestor);
        }
        self.proposals.retain(|&other| {
            other != version && checker.oracle.is_ancestor(version, other) == Ok(true)
        });
        if self.next_height == tip_height + 1 && self.random.draw_bool(0.8) {
            checker.coverage.count_event("client.finalization");
            self.send_submission(
                now,
                Request::Finalize {
                    version,
                    acknowledged_height: self.acknowledged_height,
                },
            );
            self.next_height = version.height + 1;
        }
        Ok(())
    }
}
