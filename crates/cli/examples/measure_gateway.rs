//! Sends payments to a gateway at a fixed rate, and looks up earlier ones meanwhile.
//!
//! `benchmarks/gateway.sh` runs it. Payment `index` is a function of the genesis, so a run continues
//! an earlier one. Every latency counts from the scheduled time, and every answer is checked.

use std::{ops::Range, path::PathBuf, sync::Arc, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use kiroa_gateway::{GatewayClient, TransactionReport, TransactionState};
use kiroa_ledger::{
    Envelope, Genesis, GenesisFile, Operation, Output, SigningKey, SyntheticAccounts,
    TransactionBody,
};
use kiroa_types::Hash;
use rayon::prelude::*;
use tokio::{
    sync::Semaphore,
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep_until},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Payments are signed this long before they are due.
const SIGNING_LEAD: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Parser)]
struct Arguments {
    /// The gateway's URL
    #[arg(long)]
    gateway: String,
    /// The network's genesis, with synthetic accounts
    #[arg(long)]
    genesis: PathBuf,
    /// Payments a second
    #[arg(long, default_value_t = 67_000)]
    rate: u64,
    /// The number of payments
    #[arg(long)]
    count: u64,
    /// The number of payments that earlier runs committed
    #[arg(long, default_value_t = 0)]
    first_index: u64,
    /// Payments in one request
    #[arg(long, default_value_t = 200)]
    request_size: u64,
    /// Later requests wait while this many are unanswered
    #[arg(long, default_value_t = 512)]
    max_requests: usize,
    /// Look-ups a second, of uniformly chosen payments of earlier runs
    #[arg(long, default_value_t = 500)]
    lookup_rate: u64,
}

struct Payments {
    genesis: GenesisFile,
    accounts: SyntheticAccounts,
    keys: Vec<SigningKey>,
}

fn draw_number(index: u64) -> u64 {
    Hash::digest(&index.to_le_bytes()).get_prefix()
}

impl Payments {
    /// The signers send in turn, to uniformly chosen accounts. Every tenth payment has a memo.
    fn sign_payment(&self, index: u64) -> Vec<u8> {
        let signer_count = self.accounts.signer_count;
        let key = &self.keys[(index % signer_count) as usize];
        let recipient = draw_number(index) % self.accounts.account_count;
        let recipient = match self.keys.get(recipient as usize) {
            Some(key) => *key.address(),
            None => self.accounts.derive_secrets([recipient])[0],
        };
        let memo = index.is_multiple_of(10).then(|| format!("invoice {index}"));
        let body = TransactionBody {
            chain_id: self.genesis.chain_id,
            lane: 0,
            asset: self.accounts.asset,
            nonce: index / signer_count,
            expiry_height: u64::MAX,
            fee: self.genesis.min_fee,
            sender: key.address(),
            fee_payer: None,
            memo: memo.as_deref().unwrap_or_default().as_bytes(),
            operation: Operation::Transfer(&[Output::new(recipient, 1 + index % 100)]),
        };
        body.sign(&[key])
    }
}

fn compute_id(transaction: &[u8]) -> Hash {
    Envelope::parse(transaction).unwrap().compute_id()
}

fn check_report(report: &TransactionReport, id: Hash) -> Result<()> {
    let actual = (report.id, report.state, report.status);
    let expected = (id, TransactionState::Committed, Some(0));
    ensure!(actual == expected, "expected {expected:?}, got {report:?}");
    Ok(())
}

async fn send_payments(
    client: GatewayClient,
    payments: Arc<Payments>,
    indexes: Range<u64>,
    due_at: Instant,
) -> Result<Duration> {
    let sign_payments = move || Vec::from_iter(indexes.map(|it| payments.sign_payment(it)));
    let transactions = spawn_blocking(sign_payments).await?;
    sleep_until(due_at).await;
    let reports = client.commit_transactions(&transactions, TIMEOUT).await?;
    let latency = due_at.elapsed();
    ensure!(reports.len() == transactions.len(), "a result is missing");
    for (report, transaction) in reports.iter().zip(&transactions) {
        check_report(report, compute_id(transaction))?;
    }
    Ok(latency)
}

/// Starts a look-up of each of `ids` at its time, with a client that shares no thread and no
/// connection with the payments. It blocks the thread, because Tokio's timer is up to 2 ms late.
fn look_up_payments(url: &str, ids: Vec<(Hash, Instant)>) -> Result<Vec<Result<Duration>>> {
    kiroa_node::make_thread_urgent();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).enable_all().build()?;
    let (client, mut lookups) = (GatewayClient::new(url)?, JoinSet::new());
    for (id, due_at) in ids {
        thread::sleep(due_at.saturating_duration_since(Instant::now()));
        let client = client.clone();
        let lookup = async move {
            check_report(&client.get_transaction(&id, Duration::ZERO).await?, id)?;
            Ok(due_at.elapsed())
        };
        lookups.spawn_on(lookup, runtime.handle());
    }
    Ok(runtime.block_on(lookups.join_all()))
}

fn summarize_latencies(results: Vec<Result<Duration>>) -> Result<String> {
    let mut latencies = results.into_iter().collect::<Result<Vec<_>>>()?;
    latencies.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| {
        let latency = latencies.get((latencies.len() * percent).div_ceil(100).max(1) - 1);
        latency.map_or(f64::NAN, |it| it.as_secs_f64() * 1e3)
    });
    Ok(format!("p50 {p50:.1} p99 {p99:.1} max {max:.1} ms"))
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let genesis = Genesis::load(&arguments.genesis)?.file().clone();
    let accounts = genesis.synthetic.context("no synthetic accounts")?;
    let seeds = accounts.derive_secrets(0..accounts.signer_count);
    let payments = Arc::new(Payments {
        keys: seeds.into_par_iter().map(SigningKey::from_seed).collect(),
        genesis,
        accounts,
    });
    let client = GatewayClient::new(&arguments.gateway)?;
    let permits = Arc::new(Semaphore::new(
        arguments.max_requests + (arguments.rate / 2 / arguments.request_size) as usize,
    ));
    let first_index = arguments.first_index;
    let lookup_count = arguments.count * arguments.lookup_rate / arguments.rate;
    let draw_id = |number: u64| {
        let index = draw_number(!(first_index + number)).checked_rem(first_index)?;
        Some(compute_id(&payments.sign_payment(index)))
    };
    let ids: Vec<_> = (0..lookup_count)
        .into_par_iter()
        .filter_map(draw_id)
        .collect();
    let (mut requests, start) = (JoinSet::new(), Instant::now() + SIGNING_LEAD);
    let schedule =
        |count: u64, rate: u64| start + Duration::from_secs_f64(count as f64 / rate as f64);
    let due_times = (0..).map(|number| schedule(number, arguments.lookup_rate));
    let (url, ids) = (arguments.gateway, ids.into_iter().zip(due_times).collect());
    let lookups = thread::spawn(move || look_up_payments(&url, ids));
    for offset in (0..arguments.count).step_by(arguments.request_size as usize) {
        let due_at = schedule(offset, arguments.rate);
        sleep_until(due_at - SIGNING_LEAD).await;
        let permit = permits.clone().acquire_owned().await?;
        let end = arguments.count.min(offset + arguments.request_size);
        let indexes = first_index + offset..first_index + end;
        let request = send_payments(client.clone(), payments.clone(), indexes, due_at);
        requests.spawn(async move { (request.await, permit).0 });
    }
    let commit_latencies = summarize_latencies(requests.join_all().await)?;
    let rate = arguments.count as f64 / start.elapsed().as_secs_f64();
    let lookup_latencies = summarize_latencies(lookups.join().expect("no look-up panics")?)?;
    println!(
        "{} payments at {rate:.0}/s: committed {commit_latencies}; look-up among {first_index}: {lookup_latencies}",
        arguments.count
    );
    Ok(())
}
