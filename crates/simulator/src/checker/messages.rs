//! Checks of the messages between nodes.

use kiroa_protocol::{
    Assignment, Body, EarlyReadId, EarlyReadKeys, Envelope, HeartbeatId, Leadership, LiveAttempt,
    LiveAttempts, Message, Phase, RECEIPT_PARTITION, ReplicaHeartbeat, ReplicaStatus, SliceFailure,
    VersionReport, VotingStatus,
};
use kiroa_types::{
    Hash, KeyList, LayoutPhase, NodeId, PartitionId, StateVersion, ValueList,
    limits::MAX_LIVE_SESSIONS,
};

use super::{Checker, Epoch, RequestedKeys, get_partition, identify_read};
use crate::{
    Trigger,
    report::{CheckResult, require},
};

/// Runs are cut by bytes, so a block with fewer transactions can have fewer runs than shards.
const LARGE_BLOCK_TRANSACTIONS_PER_SHARD: u32 = 8;

impl Checker {
    /// Checks a message that the node `from` produced.
    pub(crate) fn check_message(
        &mut self,
        from: NodeId,
        to: NodeId,
        message: &Message,
    ) -> CheckResult {
        match (from, message) {
            (_, Message::Session(envelope)) => self.check_envelope(from, to, envelope),
            (_, Message::StoreKeys(keys)) => {
                self.stored_keys
                    .insert((to, Hash::digest(keys.as_bytes())), keys.clone());
                Ok(())
            }
            (_, Message::EarlyRead { id, keys }) => {
                let keys = match *keys {
                    EarlyReadKeys::Listed(ref keys) => RequestedKeys::Listed(keys.clone()),
                    EarlyReadKeys::Stored { digest, read_count } => {
                        RequestedKeys::Stored { digest, read_count }
                    }
                };
                let requests = self.early_read_keys.entry((to, id.run_digest)).or_default();
                if !requests.contains(&keys) {
                    requests.push(keys);
                }
                Ok(())
            }
            (_, Message::EarlyValues { id, values }) => self.check_early_values(from, id, values),
            (_, Message::ShardHeartbeat { live_attempts, .. }) => {
                self.check_live_attempts(live_attempts)
            }
            (NodeId::Coordinator(index), Message::ReplicaHeartbeat(heartbeat)) => {
                self.check_heartbeat(index.into(), to, heartbeat)
            }
            (
                NodeId::State { .. },
                Message::ReplicaStatus(status) | Message::DivergentStatus(_, status),
            ) => self.check_status(from, get_partition(from), status),
            _ => Ok(()),
        }
    }

    /// Records the keys of a read request, including one that the simulator altered.
    pub(crate) fn record_read_request(&mut self, from: NodeId, to: NodeId, envelope: &Envelope) {
        let (tag, body) = envelope.inspect_content();
        let (id, version, keys) = match body {
            Body::ReadRequest { id, version, keys }
            | Body::PagedReadRequest {
                id, version, keys, ..
            } => (id, version, RequestedKeys::Listed(keys.clone())),
            Body::StoredReadRequest {
                id,
                version,
                digest,
                read_count,
            } => {
                let (digest, read_count) = (*digest, *read_count);
                (id, version, RequestedKeys::Stored { digest, read_count })
            }
            _ => return,
        };
        let read = identify_read(from, to, tag, *id, *version);
        let requests = self.read_keys.entry(read).or_default();
        if !requests.contains(&keys) {
            requests.push(keys);
        }
    }

    /// Returns the keys that `replica` must read; `None` if it must refuse the request.
    fn resolve_keys(&self, replica: NodeId, keys: &RequestedKeys) -> Option<KeyList> {
        match *keys {
            RequestedKeys::Listed(ref keys) => Some(keys.clone()),
            RequestedKeys::Stored { digest, read_count } => {
                let stored = self.stored_keys.get(&(replica, digest))?;
                stored.get_prefix(read_count as usize)
            }
        }
    }

    /// Counts whether every shard hosts a slice of a block that has enough transactions for that.
    fn count_assignment(&mut self, assignment: &Assignment) {
        let (placements, shard_count) = (&assignment.placements, self.topology.shard_count);
        let transaction_count: u32 = placements.iter().map(|it| it.transaction_count).sum();
        if transaction_count >= LARGE_BLOCK_TRANSACTIONS_PER_SHARD * u32::from(shard_count) {
            let is_host = |shard| placements.iter().any(|it| it.shard == shard);
            (self.coverage).count_event(match (0..shard_count).all(is_host) {
                true => "run.large_block_on_all_shards",
                false => "run.large_block_omits_shard",
            });
        }
    }

    /// P2: a reply holds the reference's values at the version that it and its request name.
    fn check_envelope(&mut self, from: NodeId, to: NodeId, envelope: &Envelope) -> CheckResult {
        self.record_read_request(from, to, envelope);
        if let (_, Body::Assign(assignment) | Body::AssignSummarized { assignment, .. }) =
            envelope.inspect_content()
        {
            self.count_assignment(assignment);
        }
        if let (
            tag,
            Body::Failed {
                slice,
                failure: SliceFailure::InvalidInput,
            },
        ) = envelope.inspect_content()
        {
            require!(
                self.may_fail_slices || self.is_beyond_tolerance,
                "P4",
                "{from} found the inputs of slice {slice} inconsistent, although all were valid: {tag:?}"
            );
        }
        let (
            tag,
            Body::ReadReply {
                id,
                version,
                values: Ok(values),
            },
        ) = envelope.inspect_content()
        else {
            return Ok(());
        };
        let base_version = *version;
        require!(
            self.oracle
                .is_ancestor(base_version, tag.session.base_version)?,
            "P2",
            "{from} answered {id:?} of {to} at version {base_version}, which is no ancestor of the base version in {tag:?}"
        );
        // With mixed rules, a replica can answer before it learns which result has committed.
        if self.confirmed_results.is_some() {
            return Ok(());
        }
        let read = identify_read(to, from, tag, *id, *version);
        self.check_values(
            (from, base_version),
            self.read_keys.get(&read),
            values,
            format_args!("{id:?} of {to}"),
        )?;
        self.coverage.count_event("check.read_reply");
        Ok(())
    }

    /// P2: the reply to an early read holds the reference's values at the version that it names.
    fn check_early_values(
        &mut self,
        from: NodeId,
        id: &EarlyReadId,
        values: &ValueList,
    ) -> CheckResult {
        if self.confirmed_results.is_none() {
            let requests = self.early_read_keys.get(&(from, id.run_digest));
            self.check_values(
                (from, id.point.version),
                requests,
                values,
                format_args!("{id:?}"),
            )?;
            self.coverage.count_event("check.early_values");
        }
        Ok(())
    }

    /// Checks that the `values` of the replica `from` answer one of `requests` at `version`.
    fn check_values(
        &self,
        (from, version): (NodeId, StateVersion),
        requests: Option<&Vec<RequestedKeys>>,
        values: &ValueList,
        read_name: std::fmt::Arguments<'_>,
    ) -> CheckResult {
        let requests = requests.into_iter().flatten();
        let requests = Vec::from_iter(requests.filter_map(|keys| self.resolve_keys(from, keys)));
        let state = &self.oracle.get_version(version)?.state;
        let is_answer = |keys: &KeyList, values: &ValueList| {
            keys.len() == values.len()
                && keys
                    .as_keys()
                    .iter()
                    .zip(values.iter())
                    .all(|(key, value)| state.get_value(key).as_bytes() == value)
        };
        require!(
            requests.iter().any(|keys| is_answer(keys, values)),
            "P2",
            "{from} answered {read_name} at version {version} with {:?}, expected {:?}",
            values.iter().collect::<Vec<_>>(),
            requests.first().map(|keys| keys
                .as_keys()
                .iter()
                .map(|key| state.get_value(key))
                .collect::<Vec<_>>())
        );
        Ok(())
    }

    fn check_live_attempts(&mut self, live_attempts: &LiveAttempts) -> CheckResult {
        require!(
            live_attempts.attempts.len() + live_attempts.unlisted.len() <= MAX_LIVE_SESSIONS,
            "bounds",
            "a heartbeat has {} attempts",
            live_attempts.attempts.len()
        );
        for live in &live_attempts.attempts {
            let (epoch, height) = (live.attempt.epoch, live.session.height);
            require!(
                *self
                    .attempt_builds
                    .entry((epoch, height))
                    .or_insert(live.build)
                    == live.build,
                "P1",
                "epoch {epoch} executes height {height} with a second build"
            );
            // A shard's heartbeat can omit an ancestor that the oracle has not seen yet. The
            // replicas' heartbeat lists both.
            let is_base_known = self.oracle.get_version(live.session.base_version).is_ok();
            let may_be_ancestor = |&sequence: &u64| sequence < live.attempt.sequence;
            if !is_base_known && live_attempts.unlisted.iter().any(may_be_ancestor) {
                continue;
            }
            let version = self.oracle.execute_session(&live.session)?;
            require!(
                !live.is_final || self.final_blocks.contains(&live.session.block_hash),
                "speculation",
                "a heartbeat marks speculative version {version} as final"
            );
            self.check_window(live_attempts, live)?;
        }
        if (live_attempts
            .attempts
            .iter()
            .filter(|live| live.transaction_count > 0))
        .count()
            > 1
        {
            self.coverage.count_event("run.concurrent_attempts");
        }
        Ok(())
    }

    /// P2: an attempt that reads below its base gets the changes in between from its own chain, so
    /// each uncommitted block in between has a live attempt in that chain.
    fn check_window(&mut self, live_attempts: &LiveAttempts, live: &LiveAttempt) -> CheckResult {
        let (read_version, base_version) = (live.read_version, live.session.base_version);
        require!(
            self.oracle.is_ancestor(read_version, base_version)?,
            "P2",
            "{live:?} reads at a version that is no ancestor of its base"
        );
        if read_version == base_version {
            return Ok(());
        }
        let is_parent = |other: &LiveAttempt| {
            other.chain_id == live.chain_id
                && other.session.derive_version() == base_version
                && other.attempt.sequence < live.attempt.sequence
        };
        // A shard's heartbeat omits other shards' attempts. A replica's, which is checked too, has all.
        let may_be_parent =
            |&sequence: &u64| live.chain_id <= Some(sequence) && sequence < live.attempt.sequence;
        require!(
            live.chain_id.is_some()
                && (base_version.height <= live_attempts.committed_height
                    || live_attempts.attempts.iter().any(is_parent)
                    || live_attempts.unlisted.iter().any(may_be_parent)),
            "P2",
            "{live:?} reads below its base, but its chain has no live attempt of its parent"
        );
        self.coverage
            .count_event(match base_version.height - read_version.height {
                1..4 => "check.shallow_lookback",
                _ => "check.deep_lookback",
            });
        Ok(())
    }

    pub(super) fn check_heartbeat(
        &mut self,
        coordinator: usize,
        to: NodeId,
        heartbeat: &ReplicaHeartbeat,
    ) -> CheckResult {
        match (to.get_partition_id(), &heartbeat.phase) {
            (Some(partition), Phase::Lead(leadership)) => {
                let layout =
                    partition.layout - u16::from(leadership.record.phase == LayoutPhase::Pending);
                self.check_leadership(coordinator, heartbeat.id, layout, leadership)?;
                self.check_record(partition, &leadership.record)
            }
            (Some(partition), Phase::Elect { .. }) => {
                self.record_split_step(partition.layout, Trigger::LayoutElection);
                Ok(())
            }
            (Some(_), Phase::Retire) => self.check_retirement(to),
            (None, _) | (_, Phase::Probe { .. }) => Ok(()),
        }
    }

    /// Returns whether another process than `incarnation` has led `epoch`, which that one leads in
    /// `layout`. Two layouts may share only an epoch that the earlier one elected after its seal: that
    /// leader commits nothing, and neither a child nor a shard follows it.
    fn has_rival_leader(&self, epoch: u64, layout: u16, incarnation: u64) -> bool {
        let is_after_seal = |parent_layout: u16| {
            let mut children = self.iter_layout(parent_layout + 1);
            let origin = children.next().and_then(|(_, history)| history.origin());
            origin.is_some_and(|it| it.epoch < epoch)
        };
        let mut elections = self.epochs.range((epoch, 0)..=(epoch, u16::MAX));
        elections.any(|(&(_, other_layout), it)| {
            it.incarnation != incarnation
                && (other_layout == layout || !is_after_seal(other_layout.min(layout)))
        })
    }

    /// P3 and invariant 1: one process leads an epoch, and adopts every block that an earlier one
    /// committed.
    fn check_leadership(
        &mut self,
        coordinator: usize,
        id: HeartbeatId,
        layout: u16,
        leadership: &Leadership,
    ) -> CheckResult {
        let Leadership {
            start,
            headers,
            live_attempts,
            ..
        } = leadership;
        self.check_live_attempts(live_attempts)?;
        let epoch = Epoch {
            incarnation: id.incarnation,
            start: *start,
        };
        self.epochs
            .entry((live_attempts.epoch, layout))
            .or_insert(epoch);
        let led_epoch = &mut self.led_epochs[coordinator];
        let is_new_epoch = live_attempts.epoch > *led_epoch;
        *led_epoch = live_attempts.epoch.max(*led_epoch);
        if is_new_epoch && !self.is_beyond_tolerance {
            require!(
                !self.has_rival_leader(live_attempts.epoch, layout, id.incarnation),
                "P3",
                "two processes lead epoch {}",
                live_attempts.epoch
            );
            if let Some(commit) = self
                .commits
                .iter()
                .rfind(|commit| (commit.layout, commit.epoch) < (layout, live_attempts.epoch))
            {
                let version = commit.header.version;
                require!(
                    self.oracle.is_ancestor(version, *start)?,
                    "P3",
                    "epoch {} starts at version {start}, without committed version {version}",
                    live_attempts.epoch
                );
            }
            self.coverage.count_event("check.epoch_start");
        }
        headers
            .iter()
            .try_for_each(|header| self.record_commit(header, live_attempts.epoch))
    }

    fn check_status(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        status: &ReplicaStatus,
    ) -> CheckResult {
        if status.voting_status == VotingStatus::Loading {
            return Ok(());
        }
        self.check_promise(node, status)?;
        let Some(watermark) = status.headers.last() else {
            return self.record_acknowledgement(node, status);
        };
        for header in &status.headers {
            self.record_commit(header, status.promised_epoch)?;
        }
        let expected_root = self
            .oracle
            .get_version(watermark.version)?
            .get_root(partition);
        require!(
            status.committed_root == expected_root || !self.is_result_known(watermark.version),
            "P1",
            "{node} has root {:?} at version {}, expected {expected_root:?}",
            status.committed_root,
            watermark.version
        );
        for report in &status.versions {
            self.check_version_report(node, partition, report)?;
        }
        if status.voting_status == VotingStatus::Voting {
            let durable_heights = status
                .versions
                .iter()
                .filter(|report| report.is_durable)
                .map(|report| report.session.height);
            let durable_height = durable_heights.max().unwrap_or(watermark.version.height);
            self.check_verification(node, status, durable_height)?;
        }
        self.record_acknowledgement(node, status)?;
        self.check_logs(node, partition, status)
    }

    /// P4: every staged version is the whole result of its block, whether or not it commits.
    fn check_version_report(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        report: &VersionReport,
    ) -> CheckResult {
        let version = self.oracle.execute_session(&report.session)?;
        require!(
            !report.is_durable || self.final_blocks.contains(&report.session.block_hash),
            "speculation",
            "{node} logged speculative version {version}"
        );
        if let (Some(outcome), None) = (&report.outcome, &self.confirmed_results) {
            let expected = self.oracle.get_version(version)?;
            let expected_root = expected.get_root(partition);
            require!(
                outcome.root == expected_root,
                "P4",
                "{node} staged version {version} with root {:?}, expected {expected_root:?}",
                outcome.root
            );
            require!(
                partition.index != RECEIPT_PARTITION
                    || (outcome.receipts_root == Hash::digest(&expected.statuses)
                        && report
                            .receipts
                            .iter()
                            .all(|receipts| *receipts == expected.statuses)),
                "P4",
                "{node} staged version {version} with receipts {:?} and their root {}, expected {:?}",
                report.receipts,
                outcome.receipts_root,
                expected.statuses
            );
            self.coverage.count_event("check.staged_version");
        }
        Ok(())
    }
}

#[cfg(test)]
pub(super) mod tests;
