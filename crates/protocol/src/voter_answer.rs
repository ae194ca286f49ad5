//! What a replica's report means to the quorum rule.

use kiroa_types::VoterAnswer;

use crate::VotingStatus;

impl VotingStatus {
    /// Returns the answer of a replica with this status. `has_log` is whether it has both a state and
    /// a record, and `min_tolerance` is that of its `cluster.toml`.
    pub fn to_answer(self, has_log: bool, min_tolerance: u16) -> VoterAnswer {
        match self {
            // It does not know its promise yet.
            Self::Loading => VoterAnswer::Silent,
            Self::Voting if has_log => VoterAnswer::Verified,
            Self::Unverified if has_log => VoterAnswer::Unverified { min_tolerance },
            Self::Voting | Self::Unverified | Self::Empty => VoterAnswer::Empty { min_tolerance },
        }
    }
}
