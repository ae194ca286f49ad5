//! Deciding the state of a transaction id.
//!
//! `committed` and `rejected` follow from the indexed blocks and from the transaction's body, which
//! its id fixes. Signatures and the mempool's refusals never decide them.

use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use kiroa_ledger::{ChainConfig, Envelope, RecordId, Validity};
use kiroa_types::Hash;
use parking_lot::Mutex;

use crate::{
    ErrorDetail, TransactionReport, TransactionState,
    index::{Index, IndexError, Receipt, RecentBlock},
    messages::name_status,
};

/// The number of submitted ids in each of two generations.
const GENERATION_SIZE: usize = 500_000;

/// What is known about the body of an id.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Body {
    Unknown,
    /// No transaction has this id.
    Impossible,
    Valid(Validity),
}

/// An id whose state is asked for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Subject {
    pub(crate) id: Hash,
    pub(crate) body: Body,
}

impl Subject {
    pub(crate) fn from_transaction(bytes: &[u8]) -> Self {
        match Envelope::parse(bytes) {
            Some(envelope) => Self {
                id: envelope.compute_id(),
                body: Body::Valid(envelope.derive_validity()),
            },
            None => match Envelope::identify_malformed(bytes) {
                (id, true) => Self {
                    id,
                    body: Body::Impossible,
                },
                (id, false) => Self {
                    id,
                    body: Body::Unknown,
                },
            },
        }
    }
}

/// The recently submitted ids. With them, a look-up by id finds that a
/// transaction has expired or was replaced. Forgetting one only makes it `unknown`.
struct Submissions {
    current: HashMap<Hash, Validity>,
    previous: HashMap<Hash, Validity>,
}

pub(crate) struct StateResolver {
    index: Arc<Index>,
    submissions: Mutex<Submissions>,
}

pub(crate) fn read_config(index: &Index, height: u64) -> Result<ChainConfig, IndexError> {
    let value = index.read_record(&RecordId::Config.derive_key(), height)?;
    ChainConfig::decode(value.as_bytes()).ok_or(IndexError::InvalidValue)
}

pub(crate) fn report_commit(id: Hash, receipt: &Receipt) -> TransactionReport {
    TransactionReport {
        height: Some(receipt.position.height),
        index: Some(receipt.position.index),
        status: Some(receipt.status),
        status_name: Some(name_status(receipt.status)),
        ..TransactionReport::new(id, TransactionState::Committed, None)
    }
}

/// Returns the report of `subject` after `blocks`, before which it was pending. It is `unknown` if
/// only the databases can decide it.
pub(crate) fn follow_pending(subject: &Subject, blocks: &[Arc<RecentBlock>]) -> TransactionReport {
    let Subject { id, body } = *subject;
    if let Some(receipt) = blocks.iter().find_map(|block| block.receipts.get(&id)) {
        return report_commit(id, receipt);
    }
    let is_unaffected = |block: &Arc<RecentBlock>| {
        matches!(body, Body::Valid(validity) if block.height < validity.expiry_height
            && block.used_nonces.get(&validity.nonce_key) < Some(&validity.nonce))
    };
    match blocks.iter().all(is_unaffected) {
        true => TransactionReport::new(id, TransactionState::Pending, None),
        false => TransactionReport::new(id, TransactionState::Unknown, None),
    }
}

impl StateResolver {
    pub(crate) fn new(index: Arc<Index>) -> Self {
        // Growing a map would hold the lock, which every look-up takes, for tens of milliseconds.
        let [current, previous] = [(); 2].map(|()| HashMap::with_capacity(GENERATION_SIZE));
        Self {
            index,
            submissions: Mutex::new(Submissions { current, previous }),
        }
    }

    pub(crate) fn record_submissions(&self, subjects: &[Subject]) {
        let submissions = &mut *self.submissions.lock();
        if submissions.current.len() >= GENERATION_SIZE {
            std::mem::swap(&mut submissions.current, &mut submissions.previous);
            submissions.current.clear();
        }
        for subject in subjects {
            if let Body::Valid(validity) = subject.body {
                submissions.current.insert(subject.id, validity);
            }
        }
    }

    pub(crate) fn find_subject(&self, id: Hash) -> Subject {
        let submissions = self.submissions.lock();
        let validity = submissions.current.get(&id);
        let validity = validity.or_else(|| submissions.previous.get(&id));
        let body = validity.copied().map_or(Body::Unknown, Body::Valid);
        Subject { id, body }
    }

    /// Returns why `body` cannot execute above `height`, if it has not executed up to there.
    fn find_obstacle(
        &self,
        body: &Body,
        chain_id: u32,
        height: u64,
    ) -> Result<Option<ErrorDetail>, IndexError> {
        let validity = match body {
            Body::Unknown => return Ok(None),
            Body::Impossible => {
                let message = "the bytes are not a transaction";
                return Ok(Some(ErrorDetail::new("malformed", message)));
            }
            Body::Valid(validity) => validity,
        };
        let (code, message) = if validity.chain_id != chain_id {
            let message = format!("chain_id is {}, expected {chain_id}", validity.chain_id);
            ("wrong_chain", message)
        } else if validity.expiry_height <= height {
            let message = format!("its last valid height was {}", validity.expiry_height);
            ("expired", message)
        } else if validity.nonce < self.index.read_counter(&validity.nonce_key, height)? {
            let message = format!("another transaction has used nonce {}", validity.nonce);
            ("nonce_used", message)
        } else {
            return Ok(None);
        };
        Ok(Some(ErrorDetail::new(code, message)))
    }

    /// Returns the final state that each of `subjects` has at the indexed `height`, if any. It
    /// blocks until new rejections are durable.
    pub(crate) fn find_final_states(
        &self,
        subjects: &[Subject],
        height: u64,
    ) -> Result<Vec<Option<TransactionReport>>, IndexError> {
        let (mut chain_id, mut new_rejections) = (None, Vec::new());
        let mut find_state = |&Subject { id, ref body }: &Subject| {
            if let Some(receipt) = self.index.find_receipt(&id, height)? {
                return Ok(Some(report_commit(id, &receipt)));
            }
            let mut cause = self.index.find_rejection(&id)?;
            if cause.is_none() {
                let chain_id = match chain_id {
                    Some(chain_id) => chain_id,
                    None => *chain_id.insert(read_config(&self.index, height)?.chain_id),
                };
                cause = self.find_obstacle(body, chain_id, height)?;
                new_rejections.extend(cause.clone().map(|cause| (id, cause)));
            }
            let state = TransactionState::Rejected;
            Ok(cause.map(|cause| TransactionReport::new(id, state, Some(cause))))
        };
        let reports: Result<Vec<_>, IndexError> = subjects.iter().map(&mut find_state).collect();
        self.index.store_rejections(&new_rejections)?;
        reports
    }
}
