//! A slice that starts from a declaration made before ordering sends the same bytes as one that
//! declares in its block (P4).

use std::sync::Arc;

use bytes::Bytes;
use kiroa_ledger::{Ledger, Transaction};
use kiroa_planner::{ChainPlanner, FINGERPRINT_BITS, Fingerprinter, plan_block};
use kiroa_protocol::Message;
use kiroa_reference::Reference;
use kiroa_shard::{Progress, ShardOptions, UnorderedDeclaration};
use kiroa_types::{AccessSets, Block, BlockContext, Hash, KeyList, Partitioning, Runtime};
use kiroa_workload::{Workload, WorkloadConfig, WorkloadKind};

use crate::support::{
    cluster::Cluster,
    pipeline::Pipeline,
    toy::{self, CREDIT, UPDATE},
};

fn declare_block(block: &Block) -> UnorderedDeclaration {
    let transactions = Vec::from_iter(block.iter_transactions().map(Bytes::copy_from_slice));
    let fingerprinter = Fingerprinter::new(&Hash([7; 32]));
    let partitioning = Partitioning::new(4).unwrap();
    UnorderedDeclaration::new(&Ledger, &transactions, &fingerprinter, partitioning).unwrap()
}

/// Executes `block` as one slice up to its request or its output, and returns each step's result.
fn trace_slice(
    block: &Block,
    reference: &Reference,
    is_chained: bool,
    declaration: Option<UnorderedDeclaration>,
) -> Vec<Progress> {
    let mut pipeline = Pipeline::new(Arc::new(Ledger), block, 1, FINGERPRINT_BITS, is_chained);
    let mut executor = pipeline
        .executors
        .remove(0)
        .with_declaration(declaration.map(Arc::new));
    let mut trace = vec![executor.run_steps().unwrap()];
    pipeline.route_progress(0, trace[0].clone(), reference);
    let mut planner = ChainPlanner::new();
    let plan = match planner.push_block(1, 0, &pipeline.summaries) {
        Ok(()) => planner.plan_blocks(1).remove(0),
        Err(_) => plan_block(&pipeline.summaries, 1).unwrap(),
    };
    pipeline.push_programs(&plan.programs);
    (pipeline.inputs.into_iter()).for_each(|(_, input)| executor.push_input(input));
    while executor.is_runnable() {
        trace.push(executor.run_steps().unwrap());
    }
    assert!(!trace.last().unwrap().contributions.is_empty());
    trace
}

fn replace_fee_recipient(block: &Block, fee_recipient: [u8; 32]) -> Block {
    let context = BlockContext {
        fee_recipient,
        ..*block.context()
    };
    Block::from_batches(context, &Vec::from_iter(block.iter_batches())).unwrap()
}

#[test]
fn p4_declaration_changes_no_message_even_if_the_fee_recipient_is_a_sender() {
    for kind in WorkloadKind::ALL {
        let mut workload = Workload::new(WorkloadConfig::new(kind, 1, 300, 120)).unwrap();
        let reference = Reference::new(Arc::new(Ledger), &**workload.genesis());
        let block = workload.generate_block().unwrap();
        let mut transactions = block.iter_transactions().skip(60);
        let sender = *transactions
            .find_map(Transaction::parse)
            .unwrap()
            .body
            .sender;
        for fee_recipient in [[9; 32], sender] {
            let block = replace_fee_recipient(&block, fee_recipient);
            for is_chained in [false, true] {
                let [actual, expected] = [Some(declare_block(&block)), None]
                    .map(|declaration| trace_slice(&block, &reference, is_chained, declaration));
                assert_eq!(actual, expected, "{kind}");
            }
        }
    }
}

#[test]
fn slice_uses_its_declaration_and_its_key_lists_start_with_its_reads() {
    let mut workload =
        Workload::new(WorkloadConfig::new(WorkloadKind::Uniform, 1, 5000, 120)).unwrap();
    let [first, second] = [(); 2].map(|()| workload.generate_block().unwrap());
    let declaration = declare_block(&second);
    let lists = declaration.list_keys(Partitioning::new(4).unwrap());
    // The reads can match the lists of another block only if the slice declares nothing itself.
    let block = replace_fee_recipient(&first, [9; 32]);
    let mut pipeline = Pipeline::new(Arc::new(Ledger), &block, 1, FINGERPRINT_BITS, true);
    let mut executor = pipeline
        .executors
        .remove(0)
        .with_declaration(Some(Arc::new(declaration)));
    let reads = executor.run_steps().unwrap().reads;
    assert_eq!(reads.len(), 4);
    for (list, read) in lists.iter().zip(&reads) {
        assert_eq!(list.get_prefix(read.len()).as_ref(), Some(read));
    }
    let mut sets = AccessSets::default();
    let transactions = Vec::from_iter(second.iter_transactions());
    let placeholders = Ledger
        .declare_unordered_accesses(&transactions, &mut sets)
        .unwrap();
    let mut expected = Vec::from_iter(sets.accesses.iter().map(|access| access.key));
    expected.retain(|key| !placeholders.contains(key));
    expected.sort();
    expected.dedup();
    let mut actual = Vec::from_iter(lists.iter().flat_map(KeyList::as_keys).copied());
    actual.sort();
    assert_eq!(actual, expected);
}

/// Returns one shard that has prepared the whole block as a batch, and queued its keys if it may.
fn create_prepared_cluster(seed: u64, is_executing: bool) -> Cluster {
    let options = ShardOptions {
        min_stored_key_count: 1,
        ..ShardOptions::default()
    };
    let mut cluster = Cluster::new(seed, 1, options);
    let transactions = (0..120).map(|index| vec![UPDATE, index / 2, CREDIT, 128 + index]);
    cluster.block = toy::build_block(2, &Vec::from_iter(transactions));
    // No attempt gets a run but the batch.
    cluster.are_runs_withheld = true;
    match is_executing {
        true => cluster.start_attempt(2),
        false => cluster.queue_live_attempts(false),
    }
    cluster.run_shards();
    cluster.upload_run(None, &cluster.block.cut_runs_at([]).remove(0));
    while !cluster.jobs.is_empty() {
        cluster.run_job(0);
    }
    cluster
}

fn count_key_messages(cluster: &Cluster) -> usize {
    let messages = cluster.packets.iter().map(|packet| &packet.message);
    messages
        .filter(|it| matches!(it, Message::StoreKeys(_)))
        .count()
}

#[test]
fn read_names_the_stored_keys_or_carries_them_again_if_the_replica_lacks_them() {
    for are_keys_lost in [false, true] {
        let mut indexed_counts = Vec::new();
        for seed in 0..20 {
            let mut cluster = create_prepared_cluster(seed, false);
            assert_eq!(count_key_messages(&cluster), 6);
            cluster.packets.retain(|_| !are_keys_lost);
            cluster.run_until_idle();
            cluster.start_attempt(1);
            cluster.finish_attempt("a prepared batch");
            let counts = ["prepared_slices", "stored_reads", "stored_key_misses"];
            let expected = if are_keys_lost { [1, 0, 4] } else { [1, 2, 0] };
            assert_eq!(counts.map(|name| cluster.sum_metric(name)), expected);
            assert_eq!(cluster.sum_metric("prepared_bytes"), 0);
            indexed_counts.push(cluster.indexed_output_count);
        }
        // An output does not wait for the answers of the replicas that only retain the keys.
        let expected = if are_keys_lost { 4 } else { 6 };
        assert_eq!(indexed_counts.iter().max(), Some(&expected));
    }
}

#[test]
fn keys_wait_until_the_shard_executes_no_final_block() {
    let mut cluster = create_prepared_cluster(0, true);
    assert_eq!(count_key_messages(&cluster), 0);
    cluster.live_attempts.attempts.clear();
    cluster.queue_live_attempts(false);
    let heartbeat = cluster.packets.pop().unwrap();
    cluster.deliver_packet(heartbeat);
    assert_eq!(count_key_messages(&cluster), 6);
}

#[test]
fn p4_slice_that_skips_its_summary_sends_the_same_request_unless_the_fee_recipient_is_a_sender() {
    let config = WorkloadConfig::new(WorkloadKind::Uniform, 1, 300, 120);
    let mut workload = Workload::new(config).unwrap();
    let reference = Reference::new(Arc::new(Ledger), &**workload.genesis());
    let block = workload.generate_block().unwrap();
    let sender = *block
        .iter_transactions()
        .find_map(Transaction::parse)
        .unwrap()
        .body
        .sender;
    for (fee_recipient, is_seed_equal) in [([9; 32], true), ([9; 32], false), (sender, true)] {
        let block = replace_fee_recipient(&block, fee_recipient);
        let expected = trace_slice(&block, &reference, true, None);
        let mut pipeline = Pipeline::new(Arc::new(Ledger), &block, 1, FINGERPRINT_BITS, true);
        let fingerprinter = match is_seed_equal {
            true => pipeline.context.fingerprinter,
            false => Fingerprinter::new(&Hash([7; 32])),
        };
        let declaration = declare_block(&block);
        let (_, classes) = declaration.summarize_keys(&fingerprinter).unwrap();
        let executor = pipeline.executors.remove(0);
        let mut executor = executor.with_declaration(Some(Arc::new(declaration)));
        match executor.skip_summary(classes) {
            Some(reads) => {
                assert!(reads == expected[0].reads && is_seed_equal && fee_recipient != sender)
            }
            None => {
                assert!(!is_seed_equal || fee_recipient == sender);
                assert_eq!(executor.run_steps().unwrap(), expected[0]);
            }
        }
        pipeline.route_progress(0, expected[0].clone(), &reference);
        let mut planner = ChainPlanner::new();
        planner.push_block(1, 0, &pipeline.summaries).unwrap();
        pipeline.push_programs(&planner.plan_blocks(1).remove(0).programs);
        (pipeline.inputs.into_iter()).for_each(|(_, input)| executor.push_input(input));
        assert_eq!(executor.run_steps().unwrap(), expected[1]);
    }
}
