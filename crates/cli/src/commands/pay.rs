//! `kiroa pay`.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kiroa_client::{Client, ClientOptions};
use kiroa_gateway::GatewayClient;
use kiroa_ledger::{
    Address, ChainConfig, Operation, Output, RecordId, TransactionBody, decode_counter,
};
use kiroa_types::Hash;

use super::key::load_key;

/// Sign a payment and print it as one line of hex, for `kiroa transaction submit` or `kiroa pack`.
///
/// With --dir, the chain id, minimum fee and nonce come from the cluster's committed state. With
/// --gateway they come from a gateway, and the nonce follows the sender's pending payments. To sign
/// offline, give --chain-id, --fee and --nonce instead. The command submits nothing.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The sender's key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The recipient's address, in hex.
    #[arg(long, value_name = "ADDRESS")]
    to: Hash,
    /// The amount, in the asset's smallest unit.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    amount: u64,
    /// The id of the asset of the amount and the fee.
    #[arg(long, default_value_t = 0)]
    asset: u32,
    /// The cluster directory or a client bundle. Query-only credentials suffice.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// A gateway's URL, instead of --dir.
    #[arg(long, value_name = "URL", conflicts_with_all = ["dir", "chain_id"])]
    gateway: Option<String>,
    /// The chain id.
    #[arg(long, required_unless_present_any = ["dir", "gateway"], conflicts_with = "dir")]
    chain_id: Option<u32>,
    /// The fee [default: the chain's minimum].
    #[arg(long, required_unless_present_any = ["dir", "gateway"])]
    fee: Option<u64>,
    /// The sender's nonce [default: the committed one, or the gateway's pending nonce]. Add 1 for each
    /// of the sender's earlier payments that this does not count yet.
    #[arg(long, required_unless_present_any = ["dir", "gateway"])]
    nonce: Option<u64>,
    /// The last height at which the payment is valid [default: no limit].
    #[arg(long, value_name = "HEIGHT")]
    expiry_height: Option<u64>,
    /// Up to 255 bytes of text to store in the payment.
    #[arg(long)]
    memo: Option<String>,
    /// The key file of an account that pays the fee instead of the sender.
    #[arg(long, value_name = "FILE")]
    fee_payer: Option<PathBuf>,
    /// Fail if no coordinator or gateway answers for this long.
    #[arg(long, default_value = "10s", value_parser = kiroa_harness::parse_duration)]
    timeout: Duration,
}

/// The chain's config and the sender's nonces.
struct Defaults {
    config: ChainConfig,
    committed_nonce: u64,
    next_nonce: u64,
}

async fn query_gateway(url: &str, sender: &Address) -> Result<Defaults> {
    let client = GatewayClient::new(url)?;
    let status = client.get_status().await?;
    let account = client.get_account(sender, None).await?;
    Ok(Defaults {
        config: ChainConfig {
            chain_id: status.chain_id,
            min_fee: status.min_fee,
        },
        committed_nonce: account.nonce,
        next_nonce: account
            .pending_nonce
            .context("the gateway cannot reach its mempool")?,
    })
}

async fn query_cluster(directory: &Path, timeout: Duration, sender: &Address) -> Result<Defaults> {
    let options = ClientOptions {
        timeout,
        ..ClientOptions::default()
    };
    let client = Client::open(directory, options)?;
    let keys = [RecordId::Config, RecordId::Nonce(sender)].map(RecordId::derive_key);
    let (_, records) = client.get_records(&keys, None).await?;
    let decode_records = || {
        let config = ChainConfig::decode(&records.first()?.value)?;
        let nonce = decode_counter(&records.get(1)?.value)?;
        Some(Defaults {
            config,
            committed_nonce: nonce,
            next_nonce: nonce,
        })
    };
    decode_records().context("the cluster's state has no valid config or nonce record")
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let memo = arguments.memo.unwrap_or_default();
    ensure!(
        memo.len() <= u8::MAX.into(),
        "--memo has {} bytes; the limit is 255",
        memo.len()
    );
    let sender = load_key(&arguments.key)?;
    let fee_payer = arguments.fee_payer.as_deref().map(load_key).transpose()?;
    let (mut chain_id, mut fee, mut nonce) = (arguments.chain_id, arguments.fee, arguments.nonce);
    let defaults = match (&arguments.dir, &arguments.gateway) {
        (Some(directory), _) => {
            Some(query_cluster(directory, arguments.timeout, sender.address()).await?)
        }
        (None, Some(url)) => {
            let query =
                tokio::time::timeout(arguments.timeout, query_gateway(url, sender.address()));
            Some(query.await.context("no answer from the gateway")??)
        }
        (None, None) => None,
    };
    if let Some(Defaults {
        config,
        committed_nonce,
        next_nonce,
    }) = defaults
    {
        chain_id = Some(config.chain_id);
        let (fee, min_fee) = (*fee.get_or_insert(config.min_fee), config.min_fee);
        ensure!(
            fee >= min_fee,
            "--fee {fee} is below the chain's minimum fee {min_fee}"
        );
        let nonce = *nonce.get_or_insert(next_nonce);
        ensure!(
            nonce >= committed_nonce,
            "--nonce {nonce} is already used; the sender's nonce is {committed_nonce}"
        );
    }
    let body = TransactionBody {
        chain_id: chain_id.context("--chain-id is missing")?,
        asset: arguments.asset,
        nonce: nonce.context("--nonce is missing")?,
        expiry_height: arguments.expiry_height.unwrap_or(u64::MAX),
        fee: fee.context("--fee is missing")?,
        sender: sender.address(),
        fee_payer: fee_payer.as_ref().map(|key| key.address()),
        memo: memo.as_bytes(),
        operation: Operation::Transfer(&[Output::new(arguments.to.0, arguments.amount)]),
    };
    let keys: Vec<_> = [&sender].into_iter().chain(&fee_payer).collect();
    Ok(writeln!(io::stdout(), "{}", hex::encode(body.sign(&keys)))?)
}
