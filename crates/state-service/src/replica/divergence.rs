//! Keeps a divergence on the replica's disk, and in every status that the replica sends.
//!
//! An election needs statuses from every partition's quorum. So once a majority of one partition
//! has stored a divergence, every later leader knows it before it commits anything (C8).

use std::{collections::BTreeSet, sync::Arc};

use kiroa_protocol::{Input, JobClass, Message, Outbox, ReplicaStatus, Timestamp};
use kiroa_storage::{Disk, StorageError};
use kiroa_types::{Divergence, Hash, NodeId};

use super::{Event, Replica, actions::run_job};
use crate::error::{ReplicaError, Result};

/// The first protocol version with messages for a divergence.
const MIN_PROTOCOL_VERSION: u16 = 7;

/// The result of a job that has read or written the file.
pub(super) type StoredDivergence = Result<Option<Divergence>, StorageError>;

pub(super) struct DivergenceRecord {
    disk: Arc<dyn Disk>,
    cluster_id: Hash,
    stored: Option<Divergence>,
    /// The lowest one that is not stored yet.
    pending: Option<Divergence>,
    /// Whether the file is unread, or a job is writing it.
    is_busy: bool,
    /// The divergence that this replica has found. It stops the node once it is stored.
    own_error: Option<ReplicaError>,
}

impl DivergenceRecord {
    pub(super) fn new(disk: Arc<dyn Disk>, cluster_id: Hash) -> Self {
        Self {
            disk,
            cluster_id,
            stored: None,
            pending: None,
            is_busy: true,
            own_error: None,
        }
    }

    /// Returns the job that reads the file. The replica must not vote before its result.
    pub(super) fn create_read_job(&self) -> impl FnOnce() -> StoredDivergence + Send + use<> {
        let (disk, cluster_id) = (self.disk.clone(), self.cluster_id);
        move || kiroa_storage::read_divergence(disk, cluster_id)
    }

    /// Returns whether the replica has found a divergence, and must handle no other input than the
    /// end of the write.
    pub(super) fn is_stopping(&self) -> bool {
        self.own_error.is_some()
    }

    /// Records a `divergence` that a coordinator has reported.
    pub(super) fn record_report(&mut self, divergence: Divergence) {
        if divergence.precedes(self.pending.as_ref()) {
            self.pending = Some(divergence);
        }
    }

    /// Tells the coordinators among `nodes` of `error` if it is a divergence. Returns any other one.
    fn record_error(
        &mut self,
        error: ReplicaError,
        nodes: &BTreeSet<NodeId>,
        outbox: &mut Outbox<Replica>,
    ) -> Result {
        let ReplicaError::Divergence { version, detail } = &error else {
            return Err(error);
        };
        let divergence = Divergence {
            height: version.height,
            detail: detail.clone(),
        };
        if outbox.get_protocol_version() >= MIN_PROTOCOL_VERSION {
            for &node in (nodes.iter()).filter(|it| matches!(it, NodeId::Coordinator(_))) {
                outbox.send_message(node, Message::Divergence(divergence.clone()));
            }
        }
        self.record_report(divergence);
        self.own_error = Some(error);
        Ok(())
    }

    pub(super) fn finish_job(&mut self, result: StoredDivergence) -> Result {
        (self.stored, self.is_busy) = (result?, false);
        if let Some(Divergence { height, detail }) = &self.stored {
            tracing::error!(height, detail, "results disagree; the divergence is stored");
        }
        Ok(())
    }

    /// Starts a write if one is due. Fails with the replica's own divergence once that is stored.
    fn advance(&mut self, outbox: &mut Outbox<Replica>) -> Result {
        if self.is_busy {
            return Ok(());
        }
        let Some(divergence) = (self.pending.take()).filter(|it| it.precedes(self.stored.as_ref()))
        else {
            return self.own_error.take().map_or(Ok(()), Err);
        };
        let (disk, cluster_id) = (self.disk.clone(), self.cluster_id);
        self.is_busy = true;
        run_job(outbox, JobClass::Log, move || {
            let result = kiroa_storage::store_divergence(disk, cluster_id, divergence.clone());
            Event::DivergenceStored(result.map(|()| Some(divergence)))
        });
        Ok(())
    }

    /// Sends `status` with the stored divergence. If the protocol has no form for that, it sends
    /// nothing, so that the replica counts in no quorum.
    pub(super) fn send_status(
        &self,
        recipient: NodeId,
        status: Box<ReplicaStatus>,
        outbox: &mut Outbox<Replica>,
    ) {
        match self.stored.clone() {
            None => outbox.send_message(recipient, Message::ReplicaStatus(status)),
            Some(divergence) if outbox.get_protocol_version() >= MIN_PROTOCOL_VERSION => {
                outbox.send_message(recipient, Message::DivergentStatus(divergence, status))
            }
            Some(_) => {}
        }
    }
}

impl Replica {
    /// Handles `input`. A divergence that it reveals fails only the call after which it is stored.
    /// The replica's state may be inconsistent from then on, so no other input reaches it.
    pub(super) fn dispatch_until_divergence(
        &mut self,
        now: Timestamp,
        input: Input<Self>,
        outbox: &mut Outbox<Self>,
    ) -> Result {
        if !self.divergence.is_stopping() {
            if let Err(error) = self.dispatch_input(now, input, outbox) {
                (self.divergence).record_error(error, &self.known_nodes, outbox)?;
            }
        } else if let Input::Completion(completion) = input
            && let Event::DivergenceStored(result) = *completion.event
        {
            self.divergence.finish_job(result)?;
        }
        self.divergence.advance(outbox)
    }
}
