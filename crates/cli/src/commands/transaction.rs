//! `kiroa transaction`.

use std::{
    collections::{BTreeMap, HashMap},
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use kiroa_gateway::{GatewayClient, TransactionReport, TransactionState};
use kiroa_ledger::Envelope;
use kiroa_types::Hash;

use super::pack::read_transactions;

const REQUEST_TRANSACTION_COUNT: usize = 90;
/// In hex, this many bytes still fit one request.
const REQUEST_BYTES: usize = 1_000_000;

/// Submit, look up or prove transactions through a gateway. Each state is a line of JSON
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The gateway's URL
    #[arg(long, global = true, value_name = "URL", env = "KIROA_GATEWAY")]
    #[arg(default_value = "http://127.0.0.1:7380")]
    gateway: String,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Submit signed transactions and wait for them. It fails unless all commit with status 0, and
    /// is safe to repeat with the same file
    Submit {
        /// A file with one transaction in hex on each line, or `-` for standard input
        file: PathBuf,
        /// Stop waiting for a transaction after this long
        #[arg(long, default_value = "60s", value_parser = kiroa_harness::parse_duration)]
        timeout: Duration,
    },
    /// Print the proof of a committed transaction in hex, for `kiroa verify`
    Prove {
        /// The transaction's id
        id: Hash,
    },
    /// Print the state of a transaction
    Get {
        /// The transaction's id
        id: Hash,
    },
}

fn print_report(report: &TransactionReport) -> Result<()> {
    Ok(writeln!(
        io::stdout(),
        "{}",
        serde_json::to_string(report)?
    )?)
}

/// Returns the indexes of `transactions` in the order of submission. The transactions of each lane
/// keep the lane's positions but take them by nonce, so that none waits for a later request.
fn order_by_nonce(transactions: &[Vec<u8>]) -> Vec<usize> {
    let mut lanes = HashMap::<_, Vec<_>>::new();
    for (index, transaction) in transactions.iter().enumerate() {
        if let Some(validity) = Envelope::parse(transaction).map(|it| it.derive_validity()) {
            let lane = lanes.entry(validity.nonce_key).or_default();
            lane.push((validity.nonce, index));
        }
    }
    let mut order = Vec::from_iter(0..transactions.len());
    for lane in lanes.into_values() {
        let mut sorted = lane.clone();
        sorted.sort_unstable();
        for ((_, position), (_, index)) in lane.into_iter().zip(sorted) {
            order[position] = index;
        }
    }
    order
}

/// Fails if two of `transactions` have one id. It executes once, but each would report its success.
fn ensure_distinct_ids(transactions: &[Vec<u8>]) -> Result<()> {
    let mut numbers = HashMap::new();
    for (number, transaction) in (1u64..).zip(transactions) {
        if let Some(id) = Envelope::parse(transaction).map(|it| it.compute_id())
            && let Some(first_number) = numbers.insert(id, number)
        {
            bail!(
                "transactions {first_number} and {number} have the same id {id}, which executes \
                 only once, so nothing was submitted; remove one, or sign it with the next --nonce"
            );
        }
    }
    Ok(())
}

/// Prints and returns the report of each of `transactions`, in their order.
async fn commit_all(
    client: &GatewayClient,
    transactions: &[Vec<u8>],
    timeout: Duration,
) -> Result<Vec<TransactionReport>> {
    let max_length = transactions.iter().map(Vec::len).fold(1, usize::max);
    let chunk_length = (REQUEST_BYTES / max_length).clamp(1, REQUEST_TRANSACTION_COUNT);
    let (mut printed, mut unprinted) = (Vec::new(), BTreeMap::new());
    for indexes in order_by_nonce(transactions).chunks(chunk_length) {
        let chunk = Vec::from_iter(indexes.iter().map(|&index| &transactions[index]));
        let reports = client.commit_transactions(&chunk, timeout).await?;
        unprinted.extend(indexes.iter().copied().zip(reports));
        while let Some(entry) = unprinted.first_entry()
            && *entry.key() == printed.len()
            && entry.get().state != TransactionState::Pending
        {
            print_report(entry.get())?;
            printed.push(entry.remove());
        }
    }
    for mut report in unprinted.into_values() {
        // It may have committed during a later request.
        if report.state == TransactionState::Pending {
            let latest = client.get_transaction(&report.id, Duration::ZERO).await;
            report = latest.unwrap_or(report);
        }
        print_report(&report)?;
        printed.push(report);
    }
    Ok(printed)
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let client = GatewayClient::new(&arguments.gateway)?;
    let (file, timeout) = match arguments.action {
        Action::Get { id } => {
            return print_report(&client.get_transaction(&id, Duration::ZERO).await?);
        }
        Action::Prove { id } => {
            return Ok(writeln!(
                io::stdout(),
                "{}",
                client.get_proof(&id).await?.proof
            )?);
        }
        Action::Submit { file, timeout } => (file, timeout),
    };
    let transactions = read_transactions(&file, |_| true)?;
    let count = transactions.len();
    // A failed `kiroa pay` at the start of a pipe leaves no input.
    ensure!(count > 0, "{} has no transaction", file.display());
    ensure_distinct_ids(&transactions)?;
    let reports = commit_all(&client, &transactions, timeout).await?;
    let failure_count = reports.iter().filter(|it| it.status != Some(0)).count();
    let advice = match reports.iter().all(|it| it.state.is_final()) {
        true => "",
        false => "; one that is pending or unknown may still commit",
    };
    ensure!(
        failure_count == 0,
        "{failure_count} of {count} transactions have not succeeded{advice}"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use kiroa_ledger::{Operation, SigningKey, TransactionBody};

    use super::*;

    fn sign_burn((seed, nonce): (u8, u64)) -> Vec<u8> {
        let key = SigningKey::from_seed([seed; 32]);
        let body = TransactionBody {
            chain_id: 1,
            lane: 0,
            asset: 0,
            nonce,
            expiry_height: u64::MAX,
            fee: 1,
            sender: key.address(),
            fee_payer: None,
            memo: &[],
            operation: Operation::Burn(1),
        };
        body.sign(&[&key])
    }

    #[test]
    fn each_lane_is_submitted_by_nonce_at_its_own_positions() {
        let mut transactions = Vec::from([(1, 2), (2, 7), (1, 1), (2, 8), (1, 0)].map(sign_burn));
        transactions.insert(1, b"malformed".to_vec());
        assert_eq!(order_by_nonce(&transactions), [5, 1, 2, 3, 4, 0]);
    }
}
