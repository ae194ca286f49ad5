//! A devnet of child processes, and its accounts.

use std::{
    fs::{self, File},
    path::PathBuf,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use kiroa_config::PortReservation;
use kiroa_gateway::{GatewayClient, PageQuery, TransactionReport};
use kiroa_ledger::{
    Address, Envelope, Operation, Output, SigningKey, SyntheticAccounts, TransactionBody,
};
use kiroa_types::{Block, BlockContext, BlockReader, Hash, encode_batch};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tempfile::TempDir;

use crate::fixture::{
    Process, THREAD_FLAGS, TIMEOUT, create_command, encode_block_file, list_children, print_logs,
    run_successfully, wait_until,
};

pub(super) const BALANCE: u64 = 1_000_000_000;
const ACCOUNTS: SyntheticAccounts = SyntheticAccounts {
    seed: 1,
    asset: 0,
    amount: BALANCE,
    account_count: 64,
    signer_count: 64,
};

pub(super) struct Wallets(Vec<SigningKey>);

impl Wallets {
    pub(super) fn new(count: u64) -> Self {
        let seeds = ACCOUNTS.derive_secrets(0..count).into_iter();
        Self(seeds.map(SigningKey::from_seed).collect())
    }

    pub(super) fn with_unfunded_key(mut self) -> Self {
        self.0.push(SigningKey::from_seed([9; 32]));
        self
    }

    pub(super) fn get_address(&self, index: usize) -> &Address {
        self.0[index].address()
    }

    /// Signs the body that `edit` makes of a payment with a fee of 1.
    pub(super) fn sign_with(
        &self,
        sender: usize,
        recipient: usize,
        nonce: u64,
        amount: u64,
        edit: impl for<'a> FnOnce(TransactionBody<'a>) -> TransactionBody<'a>,
    ) -> Vec<u8> {
        let outputs = [Output::new(*self.get_address(recipient), amount)];
        let body = TransactionBody {
            chain_id: 1,
            lane: 0,
            asset: 0,
            nonce,
            expiry_height: u64::MAX,
            fee: 1,
            sender: self.get_address(sender),
            fee_payer: None,
            memo: &[],
            operation: Operation::Transfer(&outputs),
        };
        edit(body).sign(&[&self.0[sender]])
    }

    pub(super) fn sign_payment(
        &self,
        sender: usize,
        recipient: usize,
        nonce: u64,
        amount: u64,
    ) -> Vec<u8> {
        self.sign_with(sender, recipient, nonce, amount, |body| body)
    }
}

pub(super) fn create_genesis() -> serde_json::Value {
    let assets = json!([{"id": 0, "issuer": Hash::ZERO}]);
    json!({"chain_id": 1, "min_fee": 1, "assets": assets, "synthetic": ACCOUNTS})
}

pub(super) fn compute_id(transaction: &[u8]) -> Hash {
    Envelope::parse(transaction).unwrap().compute_id()
}

pub(super) fn get_error_code(report: &TransactionReport) -> &str {
    report.error.as_ref().map_or("", |error| &error.code)
}

pub(super) fn send_signal(pid: &str, signal: Signal) {
    // The process may have ended since it was listed.
    kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), signal).ok();
}

pub(super) struct Devnet {
    process: Option<Process>,
    pub(super) client: GatewayClient,
    pub(super) address: String,
    pub(super) flags: String,
    pub(super) directory: TempDir,
    _ports: PortReservation,
}

impl Devnet {
    /// Starts a new network, with further `flags`, and waits until it serves.
    pub(super) fn start(flags: &str) -> Self {
        Self::start_with_genesis(&create_genesis(), flags)
    }

    pub(super) fn start_with_genesis(genesis: &serde_json::Value, flags: &str) -> Self {
        let mut devnet = Self::create(genesis, flags);
        devnet.restart();
        devnet
    }

    /// Writes the genesis and reserves the ports. The cluster's begin after that of `address`.
    pub(super) fn create(genesis: &serde_json::Value, flags: &str) -> Self {
        let (directory, ports) = (TempDir::new().unwrap(), PortReservation::new(8).unwrap());
        fs::write(directory.path().join("genesis.json"), genesis.to_string()).unwrap();
        let (address, base_port) = (
            format!("127.0.0.1:{}", ports.base_port),
            ports.base_port + 1,
        );
        Self {
            process: None,
            client: GatewayClient::new(&format!("http://{address}")).unwrap(),
            flags: format!("--listen {address} --base-port {base_port} {THREAD_FLAGS} {flags}"),
            address,
            directory,
            _ports: ports,
        }
    }

    pub(super) fn create_command(&self) -> Command {
        let flags = &self.flags;
        let mut command = create_command(&format!(
            "devnet --dir network --genesis genesis.json {flags}"
        ));
        command.current_dir(&self.directory);
        command
    }

    pub(super) fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("network").join(name)
    }

    pub(super) fn restart(&mut self) {
        let output_path = self.directory.path().join("output");
        let output = File::create(&output_path).unwrap();
        let mut process = Process(self.create_command().stdout(output).spawn().unwrap());
        let expected = format!("gateway http://{}\n", self.address);
        wait_until("the devnet serves", || {
            assert_eq!(process.0.try_wait().unwrap(), None);
            fs::read_to_string(&output_path).unwrap() == expected
        });
        self.process = Some(process);
        // A blocked runtime has not noticed that the old connections are closed.
        self.client = GatewayClient::new(&format!("http://{}", self.address)).unwrap();
    }

    /// Kills the devnet's own process, and with it the others.
    pub(super) fn kill(&mut self) {
        self.process = None;
    }

    pub(super) fn stop(&mut self) {
        let mut process = self.process.take().unwrap();
        send_signal(&process.0.id().to_string(), Signal::TERM);
        assert!(process.0.wait().unwrap().success());
    }

    /// Waits for the descendant that has the argument `name`, and returns its id.
    pub(super) fn find_process(&self, name: &str) -> String {
        let has_argument = |pid: &String| {
            let arguments = fs::read_to_string(format!("/proc/{pid}/cmdline"));
            arguments.is_ok_and(|text| text.split('\0').any(|it| it == name))
        };
        let mut found = None;
        wait_until(&format!("{name} runs"), || {
            let children = list_children(self.process.as_ref().unwrap().0.id());
            let nodes = Vec::from_iter(children.iter().flat_map(list_children));
            found = children.into_iter().chain(nodes).find(has_argument);
            found.is_some()
        });
        found.unwrap()
    }

    pub(super) fn read_blocks(&self) -> Vec<Block> {
        let reader = BlockReader::new(File::open(self.get_path("blocks.bin")).unwrap());
        // A stop can interrupt the write of the last block.
        reader.unwrap().map_while(Result::ok).collect()
    }

    /// Returns `kiroa` with `arguments`, in the parent of the network's directory.
    pub(super) fn create_tool(&self, arguments: &str) -> Command {
        let mut command = create_command(arguments);
        command.current_dir(&self.directory);
        command
    }

    /// Adds an uncommitted block to the block file of the stopped network, and returns its height.
    pub(super) fn log_block(&self, transactions: &[&Vec<u8>]) -> u64 {
        let mut blocks = self.read_blocks();
        let context = BlockContext {
            height: blocks.len() as u64 + 1,
            fee_recipient: [0; 32],
        };
        blocks.push(Block::from_batches(context, &[encode_batch(transactions)]).unwrap());
        fs::write(self.get_path("blocks.bin"), encode_block_file(&blocks)).unwrap();
        context.height
    }

    /// Commits a block on the stopped network as another proposer would, and returns its height.
    pub(super) fn append_block(&self, transactions: &[&Vec<u8>]) -> u64 {
        let height = self.log_block(transactions);
        let mut nodes = self.create_tool("up --dir network --log-dir network/logs");
        let mut nodes = Process(nodes.stdout(Stdio::null()).spawn().unwrap());
        run_successfully(&mut self.create_tool("status --dir network --wait 120s"));
        run_successfully(&mut self.create_tool("submit --dir network --blocks network/blocks.bin"));
        send_signal(&nodes.0.id().to_string(), Signal::TERM);
        nodes.0.wait().unwrap();
        height
    }

    /// Repeats the submission while the gateway is unavailable, as on an overloaded machine.
    pub(super) async fn submit_one(&self, transaction: &[u8]) -> TransactionReport {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match self
                .client
                .submit_transactions(&[transaction], Duration::ZERO)
                .await
            {
                Err(error) if error.is_retryable() && Instant::now() < deadline => {}
                result => return result.unwrap().remove(0),
            }
        }
    }

    pub(super) async fn commit_one(&self, transaction: &[u8]) -> TransactionReport {
        let reports = self
            .client
            .commit_transactions(&[transaction], TIMEOUT)
            .await;
        reports.unwrap().remove(0)
    }

    pub(super) async fn look_up(&self, transaction: &[u8]) -> TransactionReport {
        let id = compute_id(transaction);
        self.client
            .get_transaction(&id, Duration::ZERO)
            .await
            .unwrap()
    }

    /// Returns the transactions of all pages of `limit` entries.
    pub(super) async fn read_history(&self, address: &Address, limit: usize) -> Vec<Vec<u8>> {
        let (mut transactions, mut cursor, limit) = (Vec::new(), None, Some(limit));
        loop {
            let page = self
                .client
                .list_history(address, PageQuery { limit, cursor });
            let page = page.await.unwrap();
            let entries = page.transactions.iter();
            transactions.extend(entries.map(|it| hex::decode(&it.transaction).unwrap()));
            cursor = page.next_cursor;
            if cursor.is_none() {
                return transactions;
            }
        }
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        if std::thread::panicking() {
            print_logs(&self.get_path("logs"));
        }
    }
}
