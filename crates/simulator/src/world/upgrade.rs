//! A cluster that runs under the previous protocol version until its upgrade is finalized.

use kiroa_protocol::{Body, Message};
use kiroa_types::PROTOCOL_VERSION;

use super::World;
use crate::report::{CheckResult, require};

/// Returns whether a node of protocol 6 would misread `message`, or fail to decode it.
fn needs_protocol_7(message: &Message) -> bool {
    match message {
        Message::DiskProgress
        | Message::ChainRules { .. }
        | Message::BatchSummary(_)
        | Message::EarlyRead { .. }
        | Message::EarlyValues { .. }
        | Message::ForecastRequest
        | Message::ChainForecast(_)
        | Message::Divergence(_)
        | Message::StolenTime { .. }
        | Message::StoreTemplate { .. }
        | Message::TemplateStatus { .. }
        | Message::Handover(_)
        | Message::DivergentStatus(..) => true,
        Message::Session(envelope) => match envelope.inspect_content().1 {
            Body::Verification { .. }
            | Body::PagedReadRequest { .. }
            | Body::Failed {
                failure: kiroa_protocol::SliceFailure::RuntimePanic,
                ..
            }
            | Body::AssignSummarized { .. } => true,
            Body::Summary { summary: bytes, .. }
            | Body::Program { program: bytes, .. }
            | Body::Dependency { payload: bytes, .. } => {
                kiroa_planner::split_key_digest(bytes).0.is_some()
            }
            _ => false,
        },
        _ => false,
    }
}

impl World<'_> {
    /// Returns the version in the `cluster.toml` of the node with `index`. The nodes load the
    /// finalization in eight groups, between half of its time and all of it.
    pub(super) fn get_protocol_version(&self, index: usize) -> u16 {
        let group = (self.scenario.seed as usize % 8 + 3 * index) % 8;
        let load_time = self.scenario.finalization_time * (8 + group as u32) / 16;
        PROTOCOL_VERSION - u16::from(self.now < load_time)
    }

    /// No node sends a new form while any may still go back to the previous release.
    pub(super) fn check_message_version(&mut self, message: &Message) -> CheckResult {
        if self.now < self.scenario.finalization_time / 2 && !self.has_corrupted_frame {
            self.checker.coverage.count_event("check.previous_protocol");
            require!(
                !needs_protocol_7(message),
                "upgrade",
                "{message:?} is sent before the upgrade is finalized"
            );
        }
        Ok(())
    }
}
