//! A runtime that panics fails one block or check, and stops no node.

use std::{
    env,
    process::{Child, Command},
    sync::Arc,
    thread,
    time::Duration,
};

use kiroa_client::{CheckOptions, Client, ClientError, ClientOptions};
use kiroa_config::{ClusterSpec, PortReservation, build_topology};
use kiroa_example_runtime::{build_block, build_genesis};
use kiroa_node::{NodeOptions, create_cluster, run_node};
use kiroa_reference::{Reference, compute_genesis_root};
use kiroa_types::{
    AccessMode, AccessSets, BlockContext, CompactRuntime, Hash, Key, Runtime, SlotState,
    TransactionState,
};
use tempfile::TempDir;

/// It makes the test's process the node `NAME` of `DIRECTORY`, and has the form `NAME:DIRECTORY`.
const NODE_VARIABLE: &str = "KIROA_TEST_NODE";
/// Only a hung test reaches it.
const TIMEOUT: Duration = Duration::from_secs(120);

/// Each transaction increments one counter, unless it names the step that panics on it.
struct PanickingRuntime {
    is_compact: bool,
}

fn check_step(step: &str, transaction: &[u8]) {
    assert_ne!(
        transaction,
        step.as_bytes(),
        "the transaction asks for a panic"
    );
}

impl Runtime for PanickingRuntime {
    fn name(&self) -> &str {
        "panicking"
    }

    fn declare_accesses(&self, _: &BlockContext, transactions: &[&[u8]], sets: &mut AccessSets) {
        self.declare_unordered_accesses(transactions, sets);
    }

    fn declare_unordered_accesses(
        &self,
        transactions: &[&[u8]],
        sets: &mut AccessSets,
    ) -> Option<Vec<Key>> {
        for transaction in transactions {
            check_step("declare", transaction);
            sets.push_access(Hash::digest(b"counter"), AccessMode::Write);
            sets.end_transaction();
        }
        Some(Vec::new())
    }

    fn verify_transactions(&self, transactions: &[&[u8]]) -> Vec<bool> {
        transactions.iter().for_each(|it| check_step("verify", it));
        vec![true; transactions.len()]
    }

    fn execute_transaction(
        &self,
        context: &BlockContext,
        transaction: &[u8],
        _: bool,
        state: &mut TransactionState<'_>,
    ) -> u8 {
        check_step("record", transaction);
        self.execute_record(context, transaction, state.as_slots())
    }

    fn get_compact_form(&self) -> Option<&dyn CompactRuntime> {
        self.is_compact.then_some(self)
    }
}

impl CompactRuntime for PanickingRuntime {
    fn append_record(&self, _: &BlockContext, transaction: &[u8], _: bool, record: &mut Vec<u8>) {
        check_step("record", transaction);
        record.extend(transaction);
    }

    fn append_expected_record(&self, _: u64, transaction: &[u8], record: &mut Vec<u8>) {
        check_step("record", transaction);
        record.extend(transaction);
    }

    fn has_height_only_records(&self) -> bool {
        true
    }

    fn execute_record(&self, _: &BlockContext, record: &[u8], state: &mut SlotState<'_>) -> u8 {
        let count = state.read_counter(0).unwrap();
        state.write_value(0, &(count + 1).to_le_bytes());
        check_step("execute", record);
        0
    }
}

struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[track_caller]
fn assert_names_panic(error: &ClientError) {
    let is_named = error.to_string().contains("the runtime has panicked");
    assert!(is_named && !error.is_retryable(), "{error}");
}

#[tokio::main]
async fn submit_blocks(directory: &TempDir, runtime: Arc<PanickingRuntime>) {
    let options = ClientOptions {
        timeout: TIMEOUT,
        ..ClientOptions::default()
    };
    let client = Client::open(directory, options).unwrap();
    let mut reference = Reference::new(runtime, &build_genesis());
    let steps = ["declare", "verify", "record", "execute"];
    let cases = steps
        .into_iter()
        .flat_map(|step| [(step, false), (step, true)]);
    for (height, (step, is_preloaded)) in (1..).zip(cases) {
        let check = client
            .check_transactions(&[step], CheckOptions::default())
            .await;
        assert_names_panic(&check.unwrap_err());

        let mut transactions = vec!["valid"; 100];
        let valid_block = build_block(height, &transactions).unwrap();
        transactions[70] = step;
        let block = build_block(height, &transactions).unwrap();
        let submission = match is_preloaded {
            true => client.preload_block(block, &[0, 1]).await,
            false => block.into(),
        };
        assert_names_panic(&client.commit_block(submission).await.unwrap_err());

        let expected = reference.execute_block(&valid_block).unwrap().header;
        assert_eq!(
            client.commit_block(valid_block).await.unwrap().header,
            expected
        );
    }
}

fn check_cluster(is_compact: bool) {
    let runtime = Arc::new(PanickingRuntime { is_compact });
    if let Ok(value) = env::var(NODE_VARIABLE) {
        let (name, directory) = value.split_once(':').unwrap();
        let (node, genesis) = (name.parse().unwrap(), Arc::new(build_genesis()));
        let Err(error) = run_node(
            directory.as_ref(),
            node,
            runtime,
            Some(genesis),
            NodeOptions::default(),
        );
        panic!("{error}");
    }
    let (directory, topology) = (TempDir::new().unwrap(), build_topology(1, 2, 1, 1).unwrap());
    let ports = PortReservation::new(topology.list_nodes().count()).unwrap();
    let genesis_root = compute_genesis_root(&build_genesis());
    let spec = ClusterSpec::new(&*runtime, topology, ports.base_port, genesis_root);
    create_cluster(directory.path(), &spec).unwrap();
    let mut processes = Vec::from_iter(topology.list_nodes().map(|node| {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", thread::current().name().unwrap()]);
        command.env(
            NODE_VARIABLE,
            format!("{node}:{}", directory.path().display()),
        );
        NodeProcess(command.spawn().unwrap())
    }));
    submit_blocks(&directory, runtime);
    assert!(
        processes
            .iter_mut()
            .all(|it| it.0.try_wait().unwrap().is_none())
    );
}

#[test]
fn panic_of_a_runtime_fails_only_its_block_or_check() {
    check_cluster(false);
}

#[test]
fn panic_of_a_compact_runtime_fails_only_its_block_or_check() {
    check_cluster(true);
}
