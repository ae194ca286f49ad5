//! Requests that do not advance the chain.

use kiroa_protocol::api::Request;
use kiroa_types::{Hash, limits::MAX_QUERY_KEYS};

use super::Client;
use crate::{checker::Checker, report::CheckResult};

impl Client<'_> {
    /// Sends a query, sometimes to a standby or deposed coordinator.
    pub(super) fn send_query(&mut self, checker: &mut Checker) -> CheckResult {
        let acknowledged_height = self.acknowledged_height;
        let heights = [
            self.random.draw_between(0, acknowledged_height),
            acknowledged_height.saturating_sub(self.random.draw_between(0, 4)),
            acknowledged_height + self.random.draw_between(1, 2),
        ];
        let height = self.random.choose_item(&heights);
        let request = match self.random.draw_index(20) {
            0 => Request::GetStatus,
            1 => Request::GetRecords {
                keys: vec![Hash::ZERO; MAX_QUERY_KEYS + 1],
                height: None,
            },
            2..=4 if (1..=acknowledged_height).contains(&height) => {
                checker
                    .coverage
                    .count_event("client.resubmitted_committed_block");
                Request::Submit {
                    block: self.encode_block(self.chain[height as usize], checker)?,
                    acknowledged_height,
                    stream: None,
                }
            }
            2..=8 => Request::GetResult {
                height,
                is_waiting: self.random.draw_bool(0.2),
                is_every_replica_required: false,
                is_continuation: false,
            },
            _ => {
                let state = &checker.oracle.get_version(self.get_tip())?.state;
                let keys = (0..self.random.draw_index(5))
                    .map(|_| self.scenario.workload.draw_key(state, &mut self.random))
                    .collect();
                Request::GetRecords {
                    keys,
                    height: self.random.draw_bool(0.5).then_some(height),
                }
            }
        };
        let any_coordinator =
            self.random
                .draw_index(self.scenario.topology.coordinator_count.into()) as u16;
        let coordinator = if self.random.draw_bool(0.2) {
            any_coordinator
        } else {
            self.coordinator
        };
        self.send_request(coordinator, request);
        Ok(())
    }
}
