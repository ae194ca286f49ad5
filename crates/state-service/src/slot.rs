//! Whether the replica has state, and the jobs that load or replace it.

use std::sync::Arc;

use kiroa_protocol::{Metrics, VotingStatus};
use kiroa_storage::{CommittedHeader, DamagedDirectory, LogEntry, Recovered, TransferReceiver};
use kiroa_types::{GenesisSource, HistoryId, MembershipRecord, StateVersion};

use crate::{
    chain::Chain,
    error::Result,
    memory_pool::MemoryPool,
    options::ReplicaOptions,
    read_failure::{ReadFailure, Redundancy, RepairBatch, StartupRepair},
    scrubber::DAMAGED_FILES_HELP,
    startup::{Loaded, Loader, ReplicaDisk},
    state::LoadedState,
};

enum Content {
    /// Before the first input.
    Created(Option<Arc<dyn GenesisSource>>),
    Loading,
    Empty,
    Loaded(Box<LoadedState>),
}

/// A replacement that a verified replica is installing, after which it votes again.
struct VotingReplacement {
    version: StateVersion,
    record: Option<MembershipRecord>,
}

/// Holds the replica's state, if it has one.
pub(crate) struct StateSlot {
    loader: Loader,
    options: ReplicaOptions,
    pool: MemoryPool,
    content: Content,
    /// Exists from a failed load until the next successful one.
    repair: Option<StartupRepair>,
    load_count: u64,
    voting_replacement: Option<VotingReplacement>,
    /// The height at the last replacement or reload. No commit relies on a higher block of an earlier state.
    replaced_height: u64,
    /// The last height of a replay that failed.
    unreplayable_height: u64,
}

/// Loads the directory of `state` again. The jobs of `state` outlive it, and share its handle, which
/// must not write to the files of the next one (P3).
fn reload_state(state: Box<LoadedState>, loader: &Loader) -> Result<Loaded> {
    let storage = state.storage();
    storage.close_handle("the state is being loaded again")?;
    drop(state);
    loader.load_directory(None, Redundancy::None)
}

impl StateSlot {
    pub(crate) fn new(disk: ReplicaDisk, options: ReplicaOptions, pool: MemoryPool) -> Self {
        Self {
            loader: Loader::new(&disk, options.storage),
            options,
            pool,
            content: Content::Created(disk.genesis),
            repair: None,
            load_count: 0,
            voting_replacement: None,
            replaced_height: 0,
            unreplayable_height: 0,
        }
    }

    pub(crate) fn pool(&self) -> &MemoryPool {
        &self.pool
    }

    pub(crate) fn options(&self) -> &ReplicaOptions {
        &self.options
    }

    /// Sets whether later loads may count on another replica of the partition.
    pub(crate) fn set_has_peers(&mut self, has_peers: bool) {
        self.loader.has_peers = has_peers;
    }

    pub(crate) fn has_peers(&self) -> bool {
        self.loader.has_peers
    }

    /// Returns the number of reads, writes and syncs that the disk has completed.
    pub(crate) fn count_disk_calls(&self) -> u64 {
        self.loader.count_disk_calls()
    }

    /// Returns the number of states loaded so far, which identifies the current one.
    pub(crate) fn load_count(&self) -> u64 {
        self.load_count
    }

    pub(crate) fn get_voting_status(&self) -> VotingStatus {
        match &self.content {
            Content::Created(_) | Content::Loading => VotingStatus::Loading,
            Content::Empty => VotingStatus::Empty,
            Content::Loaded(state) if state.is_voting() => VotingStatus::Voting,
            Content::Loaded(_) => VotingStatus::Unverified,
        }
    }

    pub(crate) fn get_loaded(&self) -> Option<&LoadedState> {
        match &self.content {
            Content::Loaded(state) => Some(state),
            _ => None,
        }
    }

    pub(crate) fn get_loaded_mut(&mut self) -> Option<&mut LoadedState> {
        match &mut self.content {
            Content::Loaded(state) => Some(state),
            _ => None,
        }
    }

    /// Returns the state unless a replay is changing its store.
    pub(crate) fn get_consistent(&self) -> Option<&LoadedState> {
        self.get_loaded().filter(|state| !state.is_replaying())
    }

    /// Returns the state if the replica may answer reads and queries.
    pub(crate) fn get_readable(&self) -> Option<&LoadedState> {
        self.get_consistent().filter(|state| state.is_voting())
    }

    pub(crate) fn get_durable_record(&self) -> Option<&MembershipRecord> {
        self.get_loaded()?.log().durable_record()
    }

    /// Returns the durable record of a verified replica, also while it installs a replacement.
    pub(crate) fn get_verified_record(&self) -> Option<&MembershipRecord> {
        match &self.voting_replacement {
            Some(replacement) => replacement.record.as_ref(),
            None => self
                .get_durable_record()
                .filter(|_| self.get_voting_status() == VotingStatus::Voting),
        }
    }

    pub(crate) fn get_readable_chain(&self) -> Option<&Chain> {
        self.get_readable().map(LoadedState::chain)
    }

    /// Returns the job that loads the disk, once.
    pub(crate) fn poll_load(&mut self) -> Option<impl FnOnce() -> Result<Loaded> + Send + use<>> {
        let Content::Created(genesis) = &mut self.content else {
            return None;
        };
        let (loader, genesis) = (self.loader.clone(), genesis.take());
        self.content = Content::Loading;
        Some(move || loader.load_directory(genesis, Redundancy::None))
    }

    /// Returns the job that repeats the load of `failure`. If that fails too, it moves the files
    /// aside if `redundancy` permits.
    pub(crate) fn repeat_load(
        &self,
        failure: ReadFailure,
        redundancy: Redundancy,
    ) -> impl FnOnce() -> Result<Loaded> + Send + use<> {
        let loader = self.loader.clone();
        move || loader.load_directory(failure.genesis, redundancy)
    }

    pub(crate) fn get_repair(&self) -> Option<&StartupRepair> {
        self.repair.as_ref()
    }

    pub(crate) fn get_repair_mut(&mut self) -> Option<&mut StartupRepair> {
        self.repair.as_mut()
    }

    /// Describes damage in the stored files that is not repaired yet.
    pub(crate) fn get_damage(&self) -> Option<&String> {
        let cause = self.repair.as_ref().map(StartupRepair::cause);
        cause.or_else(|| self.get_loaded()?.get_damage())
    }

    /// Begins the repair after a load that failed with `cause`, unless it has begun, and returns the
    /// job that inspects the files.
    pub(crate) fn poll_inspection(
        &mut self,
        cause: &str,
    ) -> Option<impl FnOnce() -> DamagedDirectory + Send + use<>> {
        if self.repair.as_ref().is_some_and(|it| it.cause() == cause) {
            return None;
        }
        self.repair = Some(StartupRepair::new(cause.to_owned()));
        let loader = self.loader.clone();
        Some(move || loader.inspect_directory())
    }

    /// Returns the job that repairs `batch`, and after the last one repeats the load of `failure`.
    pub(crate) fn repair_directory(
        &self,
        failure: ReadFailure,
        batch: RepairBatch,
    ) -> impl FnOnce() -> Result<Loaded> + Send + use<> {
        let loader = self.loader.clone();
        move || loader.repair_directory(failure, &batch)
    }

    /// Returns the job that frees the memory of the state and installs the one of `receiver`. The
    /// old files stay until that is verified.
    pub(crate) fn begin_replacement(
        &mut self,
        receiver: TransferReceiver,
    ) -> impl FnOnce() -> Result<Loaded> + Send + use<> {
        let state = self.take_state();
        let version = receiver.get_final_version();
        let record = state.log().durable_record().cloned();
        self.voting_replacement = version
            .filter(|_| state.is_voting())
            .map(|version| VotingReplacement { version, record });
        self.replaced_height = (self.replaced_height).max(version.map_or(0, |it| it.height));
        let loader = self.loader.clone();
        move || {
            let storage = state.storage().clone();
            drop(state);
            loader.install_replacement(&storage, receiver)
        }
    }

    /// Returns the job that frees the state and loads the disk again, if a replay has failed. The
    /// replay has changed only the memory.
    pub(crate) fn poll_reload(&mut self) -> Option<impl FnOnce() -> Result<Loaded> + Send + use<>> {
        self.unreplayable_height = self.get_loaded()?.get_failed_replay_height()?;
        let state = self.take_state();
        self.replaced_height = (self.replaced_height).max(state.chain().durable_height());
        let loader = self.loader.clone();
        Some(move || reload_state(state, &loader))
    }

    /// Returns the job that frees the state, moves the disk to `history_id` together with `entries`
    /// and `record`, and loads it again.
    pub(crate) fn begin_installation(
        &mut self,
        history_id: HistoryId,
        entries: Vec<LogEntry>,
        record: Option<MembershipRecord>,
    ) -> impl FnOnce() -> Result<Loaded> + Send + use<> {
        let (state, loader) = (self.take_state(), self.loader.clone());
        move || {
            state
                .storage()
                .install_history(history_id, &entries, record)?;
            reload_state(state, &loader)
        }
    }

    /// As [`Self::begin_installation`], for a history that starts at `version`, below the watermark.
    pub(crate) fn begin_rollback(
        &mut self,
        history_id: HistoryId,
        version: kiroa_types::StateVersion,
        record: Option<MembershipRecord>,
    ) -> impl FnOnce() -> Result<Loaded> + Send + use<> {
        let (state, loader) = (self.take_state(), self.loader.clone());
        // The new history gives up whatever this process has acknowledged above `version`.
        self.replaced_height = self.replaced_height.min(version.height);
        move || {
            let storage = state.storage().clone();
            let receiver = storage.prepare_rollback(state.chain().store(), version, history_id)?;
            drop(state);
            Ok(loader.convert_recovered(storage.install_rollback(receiver, record)?)?)
        }
    }

    fn take_state(&mut self) -> Box<LoadedState> {
        match std::mem::replace(&mut self.content, Content::Loading) {
            Content::Loaded(state) => state,
            _ => unreachable!("only a loaded state is replaced"),
        }
    }

    /// `headers` are consecutive and end at the watermark of `recovered`.
    pub(crate) fn install_state(&mut self, recovered: Recovered, headers: Vec<CommittedHeader>) {
        let version = recovered.committed.header.version;
        tracing::info!(%version, uncommitted_count = recovered.uncommitted.len(), "loaded state");
        self.load_count += 1;
        let mut state = LoadedState::new(
            recovered,
            headers,
            self.replaced_height,
            self.unreplayable_height,
            self.options,
            &self.pool,
        );
        // A failed installation loads the old files, whose watermark is another version.
        if self.voting_replacement.take().map(|it| it.version) == Some(version) {
            state.resume_voting();
        }
        (self.content, self.repair) = (Content::Loaded(state.into()), None);
    }

    pub(crate) fn mark_empty(&mut self) {
        (self.content, self.voting_replacement, self.repair) = (Content::Empty, None, None);
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        for (voting_status, label) in [
            (VotingStatus::Loading, "loading"),
            (VotingStatus::Empty, "empty"),
            (VotingStatus::Unverified, "unverified"),
            (VotingStatus::Voting, "voting"),
        ] {
            let value = u64::from(voting_status == self.get_voting_status());
            metrics
                .add_gauge("standing", "1 for the replica's current standing.", value)
                .add_label("standing", label);
        }
        let help = "States loaded from the disk or from a snapshot.";
        metrics.add_counter("loaded_states", help, self.load_count);
        (self.get_loaded()).inspect(|state| state.collect_metrics(metrics));
        if self.repair.is_some() {
            metrics.add_gauge("damaged_files", DAMAGED_FILES_HELP, 1);
        }
        let help = "Times that a stored file was found damaged, at a load or since the last one.";
        let found_count =
            (self.get_loaded()).map_or(0, |state| state.storage().count_found_damage());
        metrics.add_counter(
            "found_damage",
            help,
            self.loader.count_found_damage() + found_count,
        );
    }
}
