//! One plan for a session, the shards that host its slices, and their progress.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use kiroa_planner::{KeyDigest, attach_key_digest};
use kiroa_protocol::{
    Assignment, Backup, Body, Envelope, LiveAttempt, Outbox, SlicePlacement, Tag, Timestamp,
    api::{ApiError, RunRequest, check_block_bytes},
};
use kiroa_types::NodeId;

use crate::Coordinator;

pub(super) struct Attempt {
    live: LiveAttempt,
    /// Only its backups change, and they only grow.
    assignment: Assignment,
    started_at: Timestamp,
    /// By slice.
    summaries: BTreeMap<u16, Bytes>,
    /// By slice, that of the host whose summary is in `summaries`.
    key_digests: BTreeMap<u16, Option<KeyDigest>>,
    /// The size of each summarized slice's run.
    run_bytes: BTreeMap<u16, u32>,
    /// By slice, once planned. Backups need them again.
    programs: Vec<Bytes>,
    /// The slices whose summary was derived from that of their batch.
    summarized_slices: Vec<u16>,
    /// The hosts that have shown in this attempt that they hold the slice's run.
    run_holders: BTreeSet<(u16, u16)>,
    /// When the first host of each slice finished its verification.
    verified_at: BTreeMap<u16, Timestamp>,
    /// By slice, the time for one transaction that its first host reported.
    transaction_times: BTreeMap<u16, Duration>,
    /// The runs that hosts await from the sender, by slice and shard.
    run_requests: BTreeMap<(u16, u16), RunRequest>,
    resupplied_hosts: BTreeSet<(u16, u16)>,
    is_watch_restarted: bool,
}

impl Attempt {
    pub(super) fn new(now: Timestamp, live: LiveAttempt, assignment: Assignment) -> Self {
        assert_eq!(assignment.placements.len(), usize::from(live.slice_count));
        assert_eq!(assignment.chain.map(|chain| chain.id), live.chain_id);
        Self {
            live,
            assignment,
            started_at: now,
            summaries: BTreeMap::new(),
            key_digests: BTreeMap::new(),
            run_bytes: BTreeMap::new(),
            programs: Vec::new(),
            summarized_slices: Vec::new(),
            run_holders: BTreeSet::new(),
            verified_at: BTreeMap::new(),
            transaction_times: BTreeMap::new(),
            run_requests: BTreeMap::new(),
            resupplied_hosts: BTreeSet::new(),
            is_watch_restarted: false,
        }
    }

    pub(super) fn live(&self) -> &LiveAttempt {
        &self.live
    }

    pub(super) fn get_tag(&self) -> Tag {
        self.live.get_tag()
    }

    pub(super) fn assignment(&self) -> &Assignment {
        &self.assignment
    }

    pub(super) fn started_at(&self) -> Timestamp {
        self.started_at
    }

    pub(super) fn is_planned(&self) -> bool {
        !self.programs.is_empty()
    }

    pub(super) fn iter_unsummarized_slices(&self) -> impl Iterator<Item = u16> {
        (0..self.live.slice_count).filter(|slice| !self.summaries.contains_key(slice))
    }

    /// Returns the summaries in slice order, once all have arrived.
    pub(super) fn collect_summaries(&self) -> Option<Vec<Bytes>> {
        (self.summaries.len() == usize::from(self.live.slice_count))
            .then(|| self.summaries.values().cloned().collect())
    }

    pub(super) fn iter_run_requests(&self) -> impl Iterator<Item = RunRequest> {
        self.run_requests.values().copied()
    }

    /// Lists the hosts that are known to hold the run of `slice`.
    pub(super) fn iter_run_holders(&self, slice: u16) -> impl DoubleEndedIterator<Item = u16> {
        let holders = self.run_holders.range((slice, 0)..=(slice, u16::MAX));
        holders.map(|&(_, shard)| shard)
    }

    /// Returns whether each slice has a host that is known to hold its run.
    pub(super) fn has_all_runs(&self) -> bool {
        (0..self.live.slice_count).all(|slice| self.iter_run_holders(slice).next().is_some())
    }

    pub(super) fn has_summary_from(&self, shard: u16) -> bool {
        self.run_holders.iter().any(|&(_, holder)| holder == shard)
    }

    /// Returns whether `host`, a slice and its shard, may get its run a second time, and counts that.
    pub(super) fn admit_resupply(&mut self, host: (u16, u16)) -> bool {
        !self.run_requests.contains_key(&host) && self.resupplied_hosts.insert(host)
    }

    /// Returns whether a resubmission may restart the watch of this attempt, and counts that.
    pub(super) fn admit_watch_restart(&mut self) -> bool {
        !std::mem::replace(&mut self.is_watch_restarted, true)
    }

    /// Lets the shards that `is_connected` rejects get their runs again. They may have restarted
    /// without the runs that were supplied, and a sender serves each request once.
    pub(super) fn forget_supplies(&mut self, is_connected: impl Fn(u16) -> bool) {
        (self.run_requests).retain(|&(_, shard), _| is_connected(shard));
        (self.resupplied_hosts).retain(|&(_, shard)| is_connected(shard));
    }

    pub(super) fn add_run_request(&mut self, slice: u16, request: RunRequest) {
        self.run_requests.insert((slice, request.shard), request);
    }

    /// Tells the first host of `slice` to send no summary. That host may have lost the batch since it
    /// summarized it, so only its verification shows that it holds the run.
    pub(super) fn mark_summarized(&mut self, slice: u16) {
        self.summarized_slices.push(slice);
    }

    pub(super) fn has_batch_summaries(&self) -> bool {
        !self.summarized_slices.is_empty()
    }

    pub(super) fn record_run_holder(&mut self, slice: u16, shard: u16) {
        self.run_holders.insert((slice, shard));
        self.run_requests.remove(&(slice, shard));
    }

    /// Records a `summary` of `slice`. Returns the summary of another host if that differs.
    pub(super) fn record_summary(
        &mut self,
        slice: u16,
        (key_digest, summary): (Option<KeyDigest>, &Bytes),
    ) -> Option<&Bytes> {
        self.key_digests.entry(slice).or_insert(key_digest);
        let first = &*self.summaries.entry(slice).or_insert(summary.clone());
        (first != summary).then_some(first)
    }

    /// Records the size of the run of `slice`. Fails once the runs exceed the limit of a block.
    pub(super) fn record_run_size(&mut self, slice: u16, run_bytes: u32) -> Result<(), ApiError> {
        self.run_bytes.insert(slice, run_bytes);
        check_block_bytes(self.run_bytes.values().copied())
    }

    /// Fails once the summaries declare more accesses than a block may.
    pub(super) fn check_access_count(&self) -> Result<(), ApiError> {
        Ok(kiroa_planner::check_access_count(self.summaries.values())?)
    }

    /// Returns the total size of the summarized runs.
    pub(super) fn count_run_bytes(&self) -> usize {
        self.run_bytes.values().map(|&count| count as usize).sum()
    }

    pub(super) fn record_verification(
        &mut self,
        now: Timestamp,
        slice: u16,
        shard: u16,
        transaction_nanoseconds: u32,
    ) {
        if self.assignment.iter_hosts(slice).next() == Some(shard) {
            if self.summarized_slices.contains(&slice) {
                self.record_run_holder(slice, shard);
            }
            self.verified_at.entry(slice).or_insert(now);
            let time = Duration::from_nanos(transaction_nanoseconds.into());
            self.transaction_times.insert(slice, time);
        }
    }

    /// Returns by shard the time for one transaction that it reported with its last slice of at
    /// least `min_transactions`. The time of a smaller slice is mostly that of its wakeups.
    pub(super) fn list_transaction_times(
        &self,
        min_transactions: usize,
    ) -> BTreeMap<u16, Duration> {
        let find_time = |(slice, placement): (u16, &SlicePlacement)| {
            let time = *self.transaction_times.get(&slice)?;
            let is_valid =
                placement.transaction_count as usize >= min_transactions && !time.is_zero();
            is_valid.then_some((placement.shard, time))
        };
        (0..)
            .zip(&self.assignment.placements)
            .filter_map(find_time)
            .collect()
    }

    /// Returns whether the first host of every slice has verified it.
    pub(super) fn is_verified(&self) -> bool {
        self.verified_at.len() == usize::from(self.live.slice_count)
    }

    /// Returns whether `shard` is the first host of `slice`, and has verified it.
    pub(super) fn is_verified_by(&self, slice: u16, shard: u16) -> bool {
        self.verified_at.contains_key(&slice)
            && self.assignment.iter_hosts(slice).next() == Some(shard)
    }

    /// Returns the time that each first host took to verify its first slice, until `now` if it
    /// has not. The time of a larger slice is scaled to the mean size.
    pub(super) fn measure_latencies(&self, now: Timestamp) -> BTreeMap<u16, Duration> {
        let mean_count = f64::from(self.live.transaction_count) / f64::from(self.live.slice_count);
        let mut latencies = BTreeMap::new();
        for (slice, placement) in (0..).zip(&self.assignment.placements) {
            let relative_size = (f64::from(placement.transaction_count) / mean_count).max(1.0);
            let latency = *self.verified_at.get(&slice).unwrap_or(&now) - self.started_at;
            let latency = latency.div_f64(relative_size);
            let shortest = latencies.entry(placement.shard).or_insert(latency);
            *shortest = latency.min(*shortest);
        }
        latencies
    }

    fn send_program(&self, slice: u16, shard: u16, outbox: &mut Outbox<Coordinator>) {
        if let Some(program) = self.programs.get(usize::from(slice)).cloned() {
            let body = Body::Program { slice, program };
            outbox.send_message(NodeId::Shard(shard), Envelope::new(self.get_tag(), body));
        }
    }

    /// Stores the plan and sends it to every host. Each program has the key digest of its summary,
    /// because a backup gets it before its own summary is compared.
    pub(super) fn send_programs(&mut self, programs: Vec<Bytes>, outbox: &mut Outbox<Coordinator>) {
        assert!(!self.is_planned(), "a plan never changes");
        let programs = self.key_digests.values().zip(programs);
        self.programs = Vec::from_iter(programs.map(|(&digest, it)| attach_key_digest(digest, it)));
        for slice in 0..self.live.slice_count {
            for shard in self.assignment.iter_hosts(slice) {
                self.send_program(slice, shard, outbox);
            }
        }
    }

    /// Makes `shard` another host of `slice`. [`Self::send_assignment`] must follow.
    pub(super) fn add_backup(&mut self, slice: u16, shard: u16, outbox: &mut Outbox<Coordinator>) {
        assert!(!self.assignment.is_host(slice, shard));
        self.assignment.backups.push(Backup { slice, shard });
        self.send_program(slice, shard, outbox);
    }

    fn iter_shards(&self) -> impl Iterator<Item = u16> {
        let assignment = &self.assignment;
        (assignment
            .placements
            .iter()
            .map(|placement| placement.shard))
        .chain(assignment.backups.iter().map(|backup| backup.shard))
        .chain(assignment.chain.map(|chain| chain.executor))
    }

    /// Lists the hosts of every slice, and the serial executor.
    pub(super) fn list_shards(&self) -> BTreeSet<u16> {
        self.iter_shards().collect()
    }

    pub(super) fn involves_shard(&self, shard: u16) -> bool {
        self.iter_shards().any(|other| other == shard)
    }

    pub(super) fn send_assignment(&self, outbox: &mut Outbox<Coordinator>) {
        for shard in self.list_shards() {
            let assignment = self.assignment.clone();
            let body = match self.summarized_slices.clone() {
                slices if slices.is_empty() => Body::Assign(assignment),
                summarized_slices => Body::AssignSummarized {
                    assignment,
                    summarized_slices,
                },
            };
            outbox.send_message(NodeId::Shard(shard), Envelope::new(self.get_tag(), body));
        }
    }
}
