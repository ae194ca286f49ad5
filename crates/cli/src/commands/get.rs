//! `kiroa get`.

use std::{
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kiroa_client::{Client, ClientOptions};
use kiroa_ledger::{
    AssetRecord, ChainConfig, HoldId, HoldRecord, RecordId, decode_counter, decode_frozen,
    resolve_authority,
};
use kiroa_types::{Hash, Header, Key};
use serde_json::{Value, json};

/// Query one record and check its proof against the state root.
#[derive(Debug, clap::Args)]
#[command(
    subcommand_value_name = "RECORD",
    subcommand_help_heading = "Records",
    disable_help_subcommand = true
)]
pub(crate) struct Arguments {
    /// The cluster directory or a client bundle.
    #[arg(long)]
    dir: PathBuf,
    /// A retained committed height [default: the latest].
    #[arg(long, global = true)]
    height: Option<u64>,
    /// The state root of that height, from a source that you trust. Without it, the proof shows
    /// only that the record matches the root which the cluster itself reports.
    #[arg(long, global = true, value_name = "HEX")]
    trusted_root: Option<Hash>,
    /// Print one JSON object, with the proof.
    #[arg(long, global = true)]
    json: bool,
    /// Fail if no coordinator answers for this long.
    #[arg(long, global = true, default_value = "10s", value_parser = kiroa_harness::parse_duration)]
    timeout: Duration,
    #[command(subcommand)]
    record: RecordName,
}

#[derive(Debug, clap::Subcommand)]
enum RecordName {
    /// The balance of an address.
    Balance(AccountArguments),
    /// The nonce that an address's next transaction must have.
    Nonce {
        /// The address, in hex.
        address: Hash,
        /// The lane, under rules 2.
        #[arg(long, default_value_t = 0)]
        lane: u16,
    },
    /// Whether an address is frozen.
    Frozen(AccountArguments),
    /// The issuer and supply of an asset.
    Asset {
        /// The asset's id.
        asset: u32,
    },
    /// The chain id and minimum fee.
    Config {
        /// Under rules 2, the asset whose own minimum fee to print. One without any has that of asset 0.
        #[arg(long, default_value_t = 0)]
        asset: u32,
    },
    /// The authority under rules 2. While it is absent, the issuer of asset 0 is the authority.
    Authority,
    /// The recipient, amount and expiry height of a hold.
    Hold {
        /// PAYER:LANE:NONCE
        #[arg(value_parser = super::hold::parse_hold_id)]
        hold: HoldId,
        /// The asset's id.
        #[arg(long, default_value_t = 0)]
        asset: u32,
    },
    /// The bytes stored under a key.
    Key {
        /// The key, in hex.
        key: Key,
    },
}

#[derive(Debug, clap::Args)]
struct AccountArguments {
    /// The address, in hex.
    address: Hash,
    /// The asset's id.
    #[arg(long, default_value_t = 0)]
    asset: u32,
}

impl RecordName {
    fn derive_key(&self) -> Key {
        let record = match self {
            Self::Balance(account) => RecordId::Balance(account.asset, &account.address.0),
            Self::Nonce { address, lane } => RecordId::LaneNonce(*lane, &address.0),
            Self::Frozen(account) => RecordId::Frozen(account.asset, &account.address.0),
            Self::Asset { asset } => RecordId::Asset(*asset),
            Self::Config { asset } => RecordId::AssetConfig(*asset),
            Self::Authority => RecordId::Authority,
            Self::Hold { hold, asset } => RecordId::Hold(*asset, hold),
            Self::Key { key } => return *key,
        };
        record.derive_key()
    }

    /// Returns the record's named fields; `None` if `bytes` is not a record of this kind.
    fn decode_fields(&self, bytes: &[u8]) -> Option<Value> {
        Some(match self {
            Self::Balance(_) => json!({"balance": decode_counter(bytes)?}),
            Self::Nonce { .. } => json!({"nonce": decode_counter(bytes)?}),
            Self::Frozen(_) => json!({"frozen": decode_frozen(bytes)?}),
            Self::Asset { .. }
            | Self::Key { .. }
            | Self::Authority
            | Self::Hold { .. }
            | Self::Config { asset: 1.. }
                if bytes.is_empty() =>
            {
                json!({})
            }
            Self::Authority => json!({"authority": Hash(bytes.try_into().ok()?)}),
            Self::Asset { .. } => {
                let asset = AssetRecord::decode(bytes)?;
                json!({"issuer": Hash(asset.issuer), "supply": asset.supply})
            }
            Self::Hold { .. } => {
                let HoldRecord {
                    recipient,
                    amount,
                    expiry_height: expiry,
                } = HoldRecord::decode(bytes)?;
                json!({"recipient": Hash(recipient), "amount": amount, "expiry": expiry})
            }
            Self::Config { .. } => {
                let config = ChainConfig::decode(bytes)?;
                json!({"chain_id": config.chain_id, "min_fee": config.min_fee})
            }
            Self::Key { .. } => json!({"value": hex::encode(bytes)}),
        })
    }
}

/// Returns the authority after `header` of a chain that has no authority record.
async fn find_default_authority(client: &Client, header: &Header) -> Result<Option<Hash>> {
    let height = header.version.height;
    if client.get_runtime().await?.rules.get_version(height + 1) < 2 {
        return Ok(None);
    }
    let key = RecordId::Asset(0).derive_key();
    let (asset_header, mut records) = client.get_records(&[key], Some(height)).await?;
    ensure!(
        asset_header == *header,
        "the cluster reports two headers for height {height}"
    );
    let asset = records.pop().context("the response has no record")?;
    Ok(resolve_authority(&[], &asset.value).map(Hash))
}

#[tokio::main(flavor = "current_thread")]
pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let options = ClientOptions {
        timeout: arguments.timeout,
        ..ClientOptions::default()
    };
    let client = Client::open(&arguments.dir, options)?;
    let key = arguments.record.derive_key();
    let (header, mut records) = client.get_records(&[key], arguments.height).await?;
    let (height, root) = (header.version.height, header.state_root);
    let trusted_root = arguments.trusted_root.unwrap_or(root);
    ensure!(
        root == trusted_root,
        "the cluster reports the state root {root} at height {height}, not the trusted root {trusted_root}; --height selects the height of the trusted root"
    );
    let (root_source, verdict) = match arguments.trusted_root {
        Some(_) => ("trusted", "verified against the trusted root"),
        None => ("cluster", "matches the cluster's own root"),
    };
    let record = records.pop().context("the response has no record")?;
    let value = hex::encode(&record.value);
    let mut fields = (arguments.record.decode_fields(&record.value))
        .with_context(|| format!("key {key} holds {value}, which is not a record of this kind"))?;
    if matches!(arguments.record, RecordName::Authority)
        && value.is_empty()
        && let Some(authority) = find_default_authority(&client, &header).await?
    {
        fields = json!({"authority": authority, "source": "the issuer of asset 0"});
    }
    let mut output = io::stdout();
    if arguments.json {
        let object = json!({
            "height": header.version.height,
            "state_root": header.state_root,
            "root_source": root_source,
            "key": key,
            "value": (!value.is_empty()).then_some(value),
            "record": fields,
            "proof": record.proof,
        });
        return Ok(writeln!(output, "{object}")?);
    }
    for (name, field) in fields.as_object().into_iter().flatten() {
        writeln!(output, "{name:12}{}", field.to_string().trim_matches('"'))?;
    }
    let proof_kind = if value.is_empty() {
        "exclusion (the key is absent)"
    } else {
        "inclusion"
    };
    writeln!(output, "key         {key}")?;
    writeln!(output, "height      {}", header.version.height)?;
    writeln!(output, "state root  {}", header.state_root)?;
    Ok(writeln!(
        output,
        "proof       {proof_kind}, {} siblings, {verdict}",
        record.proof.siblings.len()
    )?)
}
