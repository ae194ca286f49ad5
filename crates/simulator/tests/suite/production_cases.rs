//! Failures of the kind that have stopped production chains. Every run checks P1 to P5.

use kiroa_ledger::{
    Genesis, GenesisAsset, GenesisBalance, GenesisFile, Ledger, Operation, Output, RecordId,
    SigningKey, TransactionBody,
};
use kiroa_protocol::{JobClass, Stage};
use kiroa_reference::Reference;
use kiroa_simulator::{
    DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Scenario, Trigger, Workload,
};
use kiroa_types::{Block, BlockContext, Hash, NodeId, encode_batch};

use crate::support::{
    SEED_COUNT, assert_scenario_passes, build_scenario, build_topology, millis, name_replica,
};

const ACCOUNT_COUNT: usize = 4;
const BLOCK_COUNT: u64 = 24;

/// Signs transactions that must all succeed, and executes them on the reference.
struct ChainBuilder {
    keys: [SigningKey; ACCOUNT_COUNT],
    nonces: [u64; ACCOUNT_COUNT],
    genesis: Genesis,
    reference: Reference,
    transactions: Vec<Vec<u8>>,
    blocks: Vec<Block>,
}

impl ChainBuilder {
    /// Funds every account but the first.
    fn new() -> Self {
        let keys: [_; ACCOUNT_COUNT] =
            std::array::from_fn(|index| SigningKey::from_seed([index as u8; 32]));
        let balances = keys[1..].iter().map(|key| GenesisBalance {
            address: Hash(*key.address()),
            asset: 0,
            amount: 1_000_000,
        });
        let assets = vec![GenesisAsset {
            id: 0,
            issuer: Hash::ZERO,
        }];
        let genesis = Genesis::new(GenesisFile {
            chain_id: 1,
            min_fee: 1,
            rules: None,
            authority: None,
            assets,
            balances: balances.collect(),
            synthetic: None,
        })
        .unwrap();
        let reference = Reference::new(std::sync::Arc::new(Ledger), &genesis);
        Self {
            keys,
            nonces: [0; ACCOUNT_COUNT],
            genesis,
            reference,
            transactions: Vec::new(),
            blocks: Vec::new(),
        }
    }

    /// Pays `amount`, or sweeps the whole balance if it is `None`. The fee is 10.
    fn add_payment(&mut self, sender: usize, recipient: usize, amount: Option<u64>) {
        let recipient = self.keys[recipient].address();
        let outputs = amount.map(|amount| [Output::new(*recipient, amount)]);
        let body = TransactionBody {
            chain_id: 1,
            lane: 0,
            asset: 0,
            nonce: self.nonces[sender],
            expiry_height: u64::MAX,
            fee: 10,
            sender: self.keys[sender].address(),
            fee_payer: None,
            memo: &[],
            operation: outputs
                .as_ref()
                .map_or(Operation::Sweep(recipient), |outputs| {
                    Operation::Transfer(outputs)
                }),
        };
        self.transactions.push(body.sign(&[&self.keys[sender]]));
        self.nonces[sender] += 1;
    }

    fn finish_block(&mut self, fee_recipient: usize) {
        let context = BlockContext {
            height: self.blocks.len() as u64 + 1,
            fee_recipient: *self.keys[fee_recipient].address(),
        };
        let block = Block::from_batches(
            context,
            &[encode_batch(&std::mem::take(&mut self.transactions))],
        )
        .unwrap();
        let statuses = self.reference.execute_block(&block).unwrap().statuses;
        assert_eq!(statuses, vec![0; block.transaction_count()]);
        self.blocks.push(block);
    }

    fn has_balance_record(&self, account: usize) -> bool {
        !self
            .reference
            .get_value(&RecordId::Balance(0, self.keys[account].address()).derive_key())
            .is_absent()
    }

    /// Pipelines the blocks under queries while messages overtake each other.
    fn build_scenario(self) -> Scenario {
        let mut scenario = build_scenario(build_topology(1, 3, 2, 3), millis(300), Vec::new());
        scenario.workload = Workload::Fixed {
            genesis: self.genesis,
            blocks: self.blocks,
        };
        scenario.phases.remove(0);
        scenario.phases[0].noise.reordering = 0.1;
        scenario.phases[0].noise.duplication = 0.1;
        scenario.client.interval = millis(2);
        scenario.client.query_probability = 1.0;
        scenario
    }
}

/// P2.
#[test]
fn prefetch_that_arrives_after_its_commit_fills_no_cache() {
    let repeat = FaultKind::affect_links(
        NodeSet::Shards,
        FrameFilter::Kind("read_reply"),
        FrameAction::Repeat(millis(400)),
    );
    let stall = FaultKind::affect_links(
        NodeSet::Shards,
        FrameFilter::Kind("read_reply"),
        FrameAction::Stall,
    );
    let faults = vec![
        Fault::new(millis(0), millis(1000), NodeSet::Replicas, repeat),
        Fault::new(millis(0), millis(500), name_replica(0, 0), stall),
    ];
    let scenario = build_scenario(build_topology(1, 4, 2, 3), millis(1500), faults);
    assert_scenario_passes(
        scenario,
        &[
            "node.fence_messages.stale.six_blocks_late",
            "node.read_hedges",
        ],
    );
}

/// P2.
#[test]
fn reply_relabelled_with_the_current_attempt_is_dropped() {
    let mut scenario = build_scenario(build_topology(1, 4, 2, 1), millis(600), Vec::new());
    scenario.phases[1].noise.alteration = 0.1;
    assert_scenario_passes(
        scenario,
        &[
            "unexpected.relabelled_attempt",
            "unexpected.other_base_version",
            "node.fence_messages.foreign",
        ],
    );
}

/// P2.
#[test]
fn key_deleted_and_recreated_in_consecutive_blocks_is_read_at_each_version() {
    let mut chain = ChainBuilder::new();
    for height in 1..=BLOCK_COUNT {
        let is_recreated = height % 2 == 1;
        chain.add_payment(2, 3, Some(height));
        if is_recreated {
            chain.add_payment(1, 0, Some(100 + height));
        } else {
            chain.add_payment(0, 1, None);
        }
        chain.add_payment(3, 2, Some(1));
        chain.finish_block(3);
        assert_eq!(chain.has_balance_record(0), is_recreated);
    }
    assert_scenario_passes(chain.build_scenario(), &["check.read_reply", "check.proof"]);
}

/// P4.
#[test]
fn job_that_outlives_its_aborted_attempt_changes_nothing() {
    let stall_jobs = |start, node, stage| {
        Fault::new(
            millis(start),
            millis(700),
            node,
            FaultKind::StallJobs(Some(JobClass::Critical)),
        )
        .with_trigger(Trigger::Stage(stage))
    };
    let faults = vec![
        stall_jobs(0, NodeSet::TriggeringNode, Stage::Summarized),
        stall_jobs(1000, NodeSet::ActiveCoordinator, Stage::Dispatched),
        Fault::new(
            millis(1200),
            millis(100),
            NodeId::Shard(1),
            FaultKind::Crash(DiskOutcome::Intact),
        ),
        // A lost shard only causes backups. Lost outputs retire attempts whose jobs still run.
        Fault::new(
            millis(0),
            millis(300),
            name_replica(0, 0),
            FaultKind::Crash(DiskOutcome::Intact),
        )
        .with_trigger(Trigger::Stage(Stage::Collected)),
    ];
    let mut scenario = build_scenario(build_topology(1, 4, 2, 1), millis(2000), faults);
    scenario.client.speculation_probability = 0.3;
    assert_scenario_passes(
        scenario,
        &[
            "fault.stalled_jobs",
            "node.attempt_retries",
            "error.abandoned",
        ],
    );
}

/// P1: the sender can pay only from the fees of earlier transactions in other slices.
#[test]
fn fee_recipient_spends_the_fees_of_the_same_block() {
    let mut chain = ChainBuilder::new();
    for _ in 0..BLOCK_COUNT {
        for sender in 1..ACCOUNT_COUNT {
            chain.add_payment(sender, 1, Some(1));
            chain.add_payment(sender, 2, Some(1));
            chain.add_payment(0, sender, None);
        }
        chain.finish_block(0);
        assert!(!chain.has_balance_record(0));
    }
    assert_scenario_passes(chain.build_scenario(), &["node.dependency_messages_sent"]);
}

/// P2 and P5.
#[test]
fn paused_nodes_survive_the_pruning_of_what_they_still_need() {
    let faults = vec![
        Fault::new(
            millis(0),
            millis(1500),
            NodeSet::TriggeringNode,
            FaultKind::Pause,
        )
        .with_trigger(Trigger::Stage(Stage::Assigned)),
        Fault::new(
            millis(0),
            millis(1500),
            name_replica(0, 1),
            FaultKind::Pause,
        ),
        Fault::new(
            millis(0),
            millis(1500),
            name_replica(0, 1),
            FaultKind::isolate_nodes(),
        ),
    ];
    let mut scenario = build_scenario(build_topology(1, 3, 1, 3), millis(1600), faults);
    scenario.client.interval = millis(10);
    scenario.options.replica.retained_version_count = 0;
    scenario.options.replica.storage.retained_block_count = 0;
    assert_scenario_passes(
        scenario,
        &[
            "node.catch_up_snapshots",
            "node.fence_messages.stale.six_blocks_late",
            "error.not_retained",
        ],
    );
}

/// P5.
#[test]
fn old_messages_replayed_after_a_restart_are_harmless() {
    let crash = |start, nodes| {
        Fault::new(
            millis(start),
            millis(20),
            nodes,
            FaultKind::Crash(DiskOutcome::PowerLoss),
        )
    };
    let faults = vec![
        crash(200, NodeSet::Shards),
        crash(500, NodeSet::Coordinators),
        crash(900, NodeSet::Replicas),
        crash(1400, NodeSet::All),
    ];
    let mut scenario = build_scenario(build_topology(2, 3, 2, 3), millis(2000), faults);
    scenario.replay_probability = 1.0;
    assert_scenario_passes(
        scenario,
        &[
            "fault.replay_after_restart",
            "node.rejected_directives",
            "node.fence_messages.stale",
        ],
    );
}

/// P4.
#[test]
fn blocks_commit_after_15_of_16_shards_are_lost_in_mid_block() {
    for kind in [
        FaultKind::Crash(DiskOutcome::Intact),
        FaultKind::Pause,
        FaultKind::isolate_nodes(),
    ] {
        let shards = NodeSet::List((1..16).map(NodeId::Shard).collect());
        let fault = Fault::new(millis(0), Fault::WHOLE_PHASE, shards, kind)
            .with_trigger(Trigger::Stage(Stage::Planned));
        let mut scenario = build_scenario(build_topology(1, 16, 4, 1), millis(300), vec![fault]);
        scenario.phases[1].required_block_count = 10;
        assert_scenario_passes(
            scenario,
            &["check.progress_under_faults", "node.backup_slices"],
        );
    }
}

/// P5.
#[test]
fn working_heartbeat_does_not_hide_a_blocked_data_path() {
    for (is_inbound, is_outbound) in [(true, false), (false, true)] {
        let kind = FaultKind::Link {
            peers: NodeSet::All,
            is_inbound,
            is_outbound,
            filter: FrameFilter::DataPath,
            action: FrameAction::Drop,
        };
        let fault = Fault::new(millis(0), Fault::WHOLE_PHASE, NodeId::Shard(0), kind);
        let mut scenario = build_scenario(build_topology(1, 3, 2, 1), millis(100), vec![fault]);
        scenario.phases[1].required_block_count = 20;
        assert_scenario_passes(
            scenario,
            &["check.progress_under_faults", "frame.data_path_blocked"],
        );
    }
}

/// P5: a message that overtakes its heartbeat is buffered, so it costs no retry.
#[test]
fn early_and_duplicate_messages_cause_no_retry() {
    let mut scenario = build_scenario(build_topology(1, 4, 2, 1), millis(600), Vec::new());
    scenario.phases[1].noise.reordering = 0.05;
    scenario.phases[1].noise.duplication = 0.2;
    let coverage = assert_scenario_passes(
        scenario,
        &["node.fence_messages.early", "node.fence_messages.duplicate"],
    );
    // A backup hides a lost message as well as a retry does.
    for name in [
        "node.attempt_retries",
        "node.backup_slices",
        "node.failed_slices",
    ] {
        assert_eq!(coverage.get_count(name), 0, "{name}");
    }
}

/// P4: each epoch numbers its attempts from 0, so the sequence alone does not identify an attempt.
#[test]
fn attempt_of_a_new_epoch_inherits_nothing_from_one_with_the_same_sequence() {
    // The stall lets the heartbeat with the new attempt overtake the empty one before it.
    let stall =
        FaultKind::affect_links(NodeSet::Coordinators, FrameFilter::All, FrameAction::Stall);
    let build_round = |round: u64| {
        let start = millis(round / 2 * 400);
        [
            Fault::new(
                start,
                millis(1),
                NodeSet::Coordinators,
                FaultKind::Crash(DiskOutcome::Intact),
            )
            .with_trigger(Trigger::Stage(Stage::Planned)),
            Fault::new(start, millis(55), NodeSet::Shards, stall.clone())
                .with_trigger(Trigger::Stage(Stage::Prefetched)),
        ]
    };
    let faults = (0..16).flat_map(build_round).collect();
    let mut scenario = build_scenario(build_topology(1, 2, 1, 1), millis(3200), faults);
    scenario.phases[1].noise.reordering = 0.2;
    scenario.job_delay = millis(2);
    scenario.client.window = 1;
    scenario.client.replacement_probability = 1.0;
    // No timeout may expire during a stall, so that only inherited state can cause a retry.
    scenario.options.coordinator.min_attempt_timeout = millis(2000);
    scenario.options.link.peer_timeout = millis(2000);
    let coverage = assert_scenario_passes(
        scenario,
        &["client.replaced_block", "node.fence_messages.stale"],
    );
    // A stall makes its shard lag, which may cause a backup.
    assert_eq!(coverage.get_count("node.attempt_retries"), 0);
    assert_eq!(coverage.get_count("node.failed_slices"), 0);
}

/// P4: this is not overload, which only a longer timeout would cure.
#[test]
fn work_moves_to_the_one_shard_whose_jobs_still_run() {
    for min_slice_transactions in [1, 1000] {
        let shards = NodeSet::List((0..7).map(NodeId::Shard).collect());
        let fault = Fault::new(
            millis(0),
            Fault::WHOLE_PHASE,
            shards,
            FaultKind::StallJobs(None),
        );
        let mut scenario = build_scenario(build_topology(1, 8, 1, 1), millis(100), vec![fault]);
        scenario.options.coordinator.min_slice_transactions = min_slice_transactions;
        scenario.phases[1].required_block_count = 10;
        assert_scenario_passes(scenario, &["check.progress_under_faults"]);
    }
}

/// P4: the links to 15 dead shards time out at different moments.
#[test]
fn shards_that_fail_together_cause_few_retries() {
    let shards = NodeSet::List((1..16).map(NodeId::Shard).collect());
    let kind = FaultKind::Crash(DiskOutcome::Intact);
    let crash = Fault::new(millis(0), Fault::WHOLE_PHASE, shards, kind);
    // A crash at a fixed time may find no block in flight.
    for (trigger, counter) in [
        (Trigger::Time, "fault.crash"),
        (Trigger::Stage(Stage::Dispatched), "node.backup_slices"),
    ] {
        let faults = vec![crash.clone().with_trigger(trigger)];
        let mut scenario = build_scenario(build_topology(1, 16, 1, 1), millis(300), faults);
        scenario.client.window = 1;
        scenario.options.coordinator.min_slice_transactions = 1;
        scenario.phases[1].required_block_count = 10;
        let coverage = assert_scenario_passes(scenario, &[counter]);
        // A retry repeats 16 slices.
        let slice_count = 16 * coverage.get_count("node.attempt_retries")
            + coverage.get_count("node.backup_slices");
        assert!(
            slice_count <= 4 * 16 * SEED_COUNT,
            "{slice_count} repeated slices"
        );
    }
}

/// P4: a retry cannot help while the only shard is computing, so none is started.
#[test]
fn a_stalled_block_does_not_repeat_the_backlog_behind_it() {
    let kind = FaultKind::StallJobs(None);
    let fault = Fault::new(millis(0), millis(8000), NodeSet::Shards, kind);
    let mut scenario = build_scenario(build_topology(1, 1, 1, 1), millis(8000), vec![fault]);
    scenario.client.window = 8;
    let coverage = assert_scenario_passes(scenario, &["fault.stalled_jobs"]);
    assert_eq!(coverage.get_count("node.attempt_retries"), 0);
}

#[test]
fn backlog_starts_only_within_the_memory_of_the_replicas() {
    for (byte_count, is_concurrent) in [(16 << 20, true), (0, false)] {
        let mut scenario = build_scenario(build_topology(1, 2, 2, 3), millis(100), Vec::new());
        scenario.client.burst_length = 4;
        scenario.options.coordinator.pipeline_depth = 8;
        scenario.options.replica.pending_block_bytes = byte_count;
        let coverage = assert_scenario_passes(scenario, &["check.commit_durable"]);
        assert_eq!(
            coverage.get_count("run.concurrent_attempts") > 0,
            is_concurrent,
            "pending_block_bytes {byte_count}"
        );
    }
}

/// P5: the lowest block starts whatever its size, and later ones only within both bounds.
#[test]
fn backlog_starts_only_within_the_bounds_on_blocks_and_bytes() {
    for (depth, byte_count, is_concurrent) in
        [(8, 1 << 20, true), (1, 1 << 20, false), (8, 0, false)]
    {
        let mut scenario = build_scenario(build_topology(1, 2, 1, 1), millis(100), Vec::new());
        scenario.client.burst_length = 4;
        scenario.options.coordinator.pipeline_depth = depth;
        scenario.options.coordinator.pipeline_bytes = byte_count;
        let coverage = assert_scenario_passes(scenario, &["check.commit_durable"]);
        assert_eq!(
            coverage.get_count("run.concurrent_attempts") > 0,
            is_concurrent,
            "pipeline_depth {depth}, pipeline_bytes {byte_count}"
        );
    }
}
