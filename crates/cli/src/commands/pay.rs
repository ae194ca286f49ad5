//! `kiroa pay`.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kiroa_client::{Client, ClientOptions};
use kiroa_ledger::{
    Address, ChainConfig, Operation, Output, RecordId, TransactionBody, decode_counter,
};
use kiroa_types::Hash;

use super::key::load_key;

/// Sign a payment and print it as one line of hex, for `kiroa pack`.
///
/// With --dir, the chain id, minimum fee and nonce come from the cluster's committed state. To sign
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
    /// The chain id.
    #[arg(long, required_unless_present = "dir", conflicts_with = "dir")]
    chain_id: Option<u32>,
    /// The fee [default: the chain's minimum].
    #[arg(long, required_unless_present = "dir")]
    fee: Option<u64>,
    /// The sender's nonce [default: the committed one]. Add 1 for each of the sender's earlier
    /// payments that is not committed yet.
    #[arg(long, required_unless_present = "dir")]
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
    /// Fail if no coordinator answers for this long.
    #[arg(long, default_value = "10s", value_parser = kiroa_harness::parse_duration)]
    timeout: Duration,
}

/// Returns the committed config and the nonce of `sender`.
async fn query_defaults(
    directory: &Path,
    timeout: Duration,
    sender: &Address,
) -> Result<(ChainConfig, u64)> {
    let options = ClientOptions {
        timeout,
        ..ClientOptions::default()
    };
    let client = Client::open(directory, options)?;
    let keys = [RecordId::Config, RecordId::Nonce(sender)].map(RecordId::derive_key);
    let (_, records) = client.get_records(&keys, None).await?;
    let decode_records = || {
        let config = ChainConfig::decode(&records.first()?.value)?;
        Some((config, decode_counter(&records.get(1)?.value)?))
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
    if let Some(directory) = &arguments.dir {
        let (config, committed_nonce) =
            query_defaults(directory, arguments.timeout, sender.address()).await?;
        chain_id = Some(config.chain_id);
        let (fee, min_fee) = (*fee.get_or_insert(config.min_fee), config.min_fee);
        ensure!(
            fee >= min_fee,
            "--fee {fee} is below the chain's minimum fee {min_fee}"
        );
        let nonce = *nonce.get_or_insert(committed_nonce);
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
