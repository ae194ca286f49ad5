//! The flags and files with which `kiroa pay` and similar commands sign transactions.

use std::{
    collections::BTreeMap,
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kiroa_client::{Client, ClientOptions};
use kiroa_gateway::GatewayClient;
use kiroa_ledger::{
    Address, ChainConfig, Operation, PartialTransaction, RecordId, Transaction, TransactionBody,
    decode_counter,
};
use kiroa_types::Hash;
use serde::{Deserialize, Serialize};

use super::key::{MultisigFile, Signer, load_signer};

/// The fields of a transaction other than its operation.
#[derive(Debug, clap::Args)]
pub(super) struct BodyArguments {
    /// The sender's key file. With a file of `kiroa key multisig`, or an address, the output is a
    /// partial transaction for `kiroa sign`.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The id of the asset of the operation and of the fee.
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
    /// The fee [default: the asset's minimum; 0 for administration under rules 2].
    #[arg(long, required_unless_present_any = ["dir", "gateway"])]
    fee: Option<u64>,
    /// Under rules 2, one of the sender's independent nonces. Give each worker its own.
    #[arg(long, default_value_t = 0)]
    lane: u16,
    /// The lane's nonce [default: the committed one, or the gateway's pending nonce]. Add 1 for each
    /// of the lane's earlier transactions that this does not count yet.
    #[arg(long, required_unless_present_any = ["dir", "gateway"])]
    nonce: Option<u64>,
    /// The last height at which the transaction is valid [default: no limit].
    #[arg(long, value_name = "HEIGHT")]
    expiry_height: Option<u64>,
    /// Up to 255 bytes of text to store in the transaction.
    #[arg(long)]
    memo: Option<String>,
    /// An account that pays the fee instead of the sender, in any form that --key takes.
    #[arg(long, value_name = "FILE")]
    pub(super) fee_payer: Option<PathBuf>,
    /// Fail if no coordinator or gateway answers for this long.
    #[arg(long, default_value = "10s", value_parser = kiroa_harness::parse_duration)]
    timeout: Duration,
}

/// The asset's config, the lane's nonces and the rules of the next block.
struct Defaults {
    config: ChainConfig,
    committed_nonce: u64,
    next_nonce: u64,
    rules_version: u32,
}

/// The JSON of a [`PartialTransaction`].
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PartialFile {
    body: String,
    accounts: Vec<MultisigFile>,
    /// By account, then by public key.
    signatures: BTreeMap<Hash, BTreeMap<Hash, String>>,
}

pub(super) fn parse_partial(line: &str) -> Result<PartialTransaction> {
    ensure!(
        !hex::decode(line.trim()).is_ok_and(|it| Transaction::parse(&it).is_some()),
        "this transaction has all its signatures already"
    );
    let file: PartialFile = serde_json::from_str(line).context(
        "expected a partial transaction, the JSON that `kiroa pay` and similar commands print",
    )?;
    let accounts = file.accounts.iter().map(MultisigFile::to_multisig);
    let body_bytes = hex::decode(file.body).context("`body` is not hex")?;
    let mut partial = PartialTransaction::new(body_bytes, accounts.collect::<Result<_>>()?)?;
    for (account, signatures) in file.signatures {
        for (public_key, text) in signatures {
            let mut signature = [0; 64];
            hex::decode_to_slice(text, &mut signature)
                .context("a signature is not 128 hex digits")?;
            partial.add_signature(&account.0, &public_key.0, &signature)?;
        }
    }
    Ok(partial)
}

/// Returns the signatures that `partial` lacks, such as `1 signature for ADDRESS`, if any.
pub(super) fn describe_missing_signatures(partial: &PartialTransaction) -> Option<String> {
    let describe_account = |(account, count)| match count {
        1 => format!("1 signature for {}", Hash(account)),
        _ => format!("{count} signatures for {}", Hash(account)),
    };
    let missing = partial.list_missing_signatures();
    let parts = Vec::from_iter(missing.into_iter().map(describe_account));
    (!parts.is_empty()).then(|| parts.join(", "))
}

/// Prints one line: the transaction in hex, or JSON while a signature is missing.
pub(super) fn print_transaction(partial: &PartialTransaction) -> Result<()> {
    let mut signatures = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (&(account, public_key), signature) in partial.signatures() {
        let by_key = signatures.entry(Hash(account)).or_default();
        by_key.insert(Hash(public_key), hex::encode(signature));
    }
    let line = match partial.assemble() {
        Some(bytes) => hex::encode(bytes),
        None => serde_json::to_string(&PartialFile {
            body: hex::encode(partial.body_bytes()),
            accounts: partial.accounts().iter().map(MultisigFile::new).collect(),
            signatures,
        })?,
    };
    Ok(writeln!(io::stdout(), "{line}")?)
}

impl BodyArguments {
    async fn query_gateway(&self, url: &str, sender: &Address) -> Result<Defaults> {
        let client = GatewayClient::new(url)?;
        let status = client.get_status().await?;
        let account = client.get_lane(sender, self.lane, None).await?;
        let asset = status.assets.iter().find(|it| it.id == self.asset);
        Ok(Defaults {
            config: ChainConfig {
                chain_id: status.chain_id,
                min_fee: asset.map_or(status.min_fee, |it| it.min_fee),
            },
            committed_nonce: account.nonce,
            next_nonce: account
                .pending_nonce
                .context("the gateway cannot reach its mempool")?,
            rules_version: status.rules_version,
        })
    }

    async fn query_cluster(&self, directory: &Path, sender: &Address) -> Result<Defaults> {
        let options = ClientOptions {
            timeout: self.timeout,
            ..ClientOptions::default()
        };
        let client = Client::open(directory, options)?;
        let ids = [
            RecordId::AssetConfig(self.asset),
            RecordId::Config,
            RecordId::LaneNonce(self.lane, sender),
        ];
        let (header, records) = client
            .get_records(&ids.map(RecordId::derive_key), None)
            .await?;
        // The directory may be a bundle that lacks the coordinator's schedule.
        let rules = client.get_runtime().await?.rules;
        let decode_records = || {
            let [own, default, nonce] = &records[..] else {
                return None;
            };
            let nonce = decode_counter(&nonce.value)?;
            Some(Defaults {
                config: ChainConfig::resolve(&own.value, &default.value)?,
                committed_nonce: nonce,
                next_nonce: nonce,
                rules_version: rules.get_version(header.version.height + 1),
            })
        };
        decode_records().context("the cluster's state has no valid config or nonce record")
    }

    async fn query_defaults(&self, sender: &Address) -> Result<Option<Defaults>> {
        Ok(match (&self.dir, &self.gateway) {
            (Some(directory), _) => Some(self.query_cluster(directory, sender).await?),
            (None, Some(url)) => {
                let query = tokio::time::timeout(self.timeout, self.query_gateway(url, sender));
                Some(query.await.context("no answer from the gateway")??)
            }
            (None, None) => None,
        })
    }

    /// Prints the transaction of `operation`, with the signatures of the given key files.
    pub(super) fn sign_operation(&self, operation: Operation<'_>) -> Result<()> {
        print_transaction(&self.create_partial(operation, &[])?)
    }

    /// Signs `operation` with the key files among the sender, the fee payer and `cosigners`.
    #[tokio::main(flavor = "current_thread")]
    pub(super) async fn create_partial(
        &self,
        operation: Operation<'_>,
        cosigners: &[PathBuf],
    ) -> Result<PartialTransaction> {
        let memo = self.memo.as_deref().unwrap_or_default();
        ensure!(
            memo.len() <= u8::MAX.into(),
            "--memo has {} bytes; the limit is 255",
            memo.len()
        );
        let sender = load_signer(&self.key)?;
        let fee_payer = self.fee_payer.as_deref().map(load_signer).transpose()?;
        let (sender_address, payer_address) = (
            sender.get_address(),
            fee_payer.as_ref().map(Signer::get_address),
        );
        let (mut chain_id, mut fee, mut nonce) = (self.chain_id, self.fee, self.nonce);
        if let Some(Defaults {
            config,
            committed_nonce,
            next_nonce,
            rules_version,
        }) = self.query_defaults(&sender_address).await?
        {
            chain_id = Some(config.chain_id);
            let min_fee = config.min_fee.saturating_mul(operation.count_fee_units());
            let may_be_free = rules_version >= 2 && operation.may_be_exempt();
            let is_free = may_be_free && operation.is_administrative();
            let fee = *fee.get_or_insert(if is_free { 0 } else { min_fee });
            ensure!(
                fee >= min_fee || (may_be_free && fee == 0),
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
            asset: self.asset,
            lane: self.lane,
            nonce: nonce.context("--nonce is missing")?,
            expiry_height: self.expiry_height.unwrap_or(u64::MAX),
            fee: fee.context("--fee is missing")?,
            sender: &sender_address,
            fee_payer: payer_address.as_ref(),
            memo: memo.as_bytes(),
            operation,
        };
        let (mut keys, mut accounts) = (Vec::new(), Vec::new());
        let cosigners: Result<Vec<_>> = cosigners.iter().map(|path| load_signer(path)).collect();
        for signer in [sender].into_iter().chain(fee_payer).chain(cosigners?) {
            match signer {
                Signer::Key(key) => keys.push(key),
                Signer::Multisig(account) => accounts.push(account),
                Signer::Address(_) => {}
            }
        }
        let mut partial = PartialTransaction::new(body.encode(), accounts)?;
        for key in keys {
            match [Some(sender_address), payer_address].contains(&Some(*key.address())) {
                true => partial.sign_for(key.address(), &key)?,
                false => partial.sign(&key).map(drop)?,
            }
        }
        Ok(partial)
    }
}
