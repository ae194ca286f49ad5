//! `kiroa key`, and the key file that `kiroa pay` reads.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use kiroa_harness::read_text;
use kiroa_ledger::{Address, Multisig, SigningKey};
use kiroa_types::Hash;
use serde::{Deserialize, Serialize};

const KEY_FILE_VERSION: u32 = 1;
const OWNER_ONLY_MODE: u32 = 0o600;

/// Create a private key or a k-of-n account, or print the address of one.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Write a random key to a new file that only its owner can read, and print its address.
    New {
        /// The file to create. An existing file is never replaced.
        file: PathBuf,
    },
    /// Describe a k-of-n account of rules 2 in a new file, which is not secret, and print its address.
    Multisig {
        /// The file to create. Spending needs it, or the same threshold and members.
        file: PathBuf,
        /// The number of members that must sign.
        #[arg(long)]
        threshold: u8,
        /// The addresses of 1 to 16 private keys, in any order.
        #[arg(required = true, value_name = "ADDRESS")]
        members: Vec<Hash>,
    },
    /// Print the address of a key or of a k-of-n account.
    Address {
        /// The key file.
        file: PathBuf,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    version: u32,
    /// Detects a damaged `seed`, which would otherwise be the valid key of another account.
    address: Hash,
    seed: Hash,
}

/// The JSON of a [`Multisig`].
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct MultisigFile {
    /// Detects damage to the other fields.
    address: Hash,
    threshold: u8,
    members: Vec<Hash>,
}

impl MultisigFile {
    pub(super) fn new(account: &Multisig) -> Self {
        Self {
            address: Hash(account.derive_address()),
            threshold: account.threshold(),
            members: account.members().iter().copied().map(Hash).collect(),
        }
    }

    pub(super) fn to_multisig(&self) -> Result<Multisig> {
        let account = Multisig::new(self.threshold, self.members.iter().map(|it| it.0).collect())?;
        ensure!(
            account.derive_address() == self.address.0,
            "`threshold` and `members` are not those of address {}",
            self.address
        );
        Ok(account)
    }
}

/// An account that must sign a transaction.
pub(super) enum Signer {
    Key(Box<SigningKey>),
    Multisig(Multisig),
    /// The private key is elsewhere.
    Address(Address),
}

impl Signer {
    pub(super) fn get_address(&self) -> Address {
        match self {
            Self::Key(key) => *key.address(),
            Self::Multisig(account) => account.derive_address(),
            Self::Address(address) => *address,
        }
    }
}

/// Reads a key file or the file of a k-of-n account. A `path` that names no file may be an address.
pub(super) fn load_signer(path: &Path) -> Result<Signer> {
    if let Ok(Hash(address)) = path.to_string_lossy().parse()
        && !path.exists()
    {
        return Ok(Signer::Address(address));
    }
    // A pipe can be read only once, and `load_key` reports every error.
    let text = path.is_file().then(|| read_text(path).ok()).flatten();
    // The parser's errors can quote the text, which must therefore have no seed.
    let is_multisig = |text: &String| text.contains("\"members\"") && !text.contains("\"seed\"");
    let Some(text) = text.filter(is_multisig) else {
        return Ok(Signer::Key(load_key(path)?.into()));
    };
    let parse_account = || serde_json::from_str::<MultisigFile>(&text)?.to_multisig();
    (parse_account().map(Signer::Multisig))
        .with_context(|| format!("cannot use the k-of-n account in {}", path.display()))
}

fn create_file(path: &Path, content: &impl Serialize) -> Result<()> {
    let mut options = OpenOptions::new();
    options.write(true).create_new(true).mode(OWNER_ONLY_MODE);
    let mut file = options.open(path)?;
    writeln!(file, "{}", serde_json::to_string_pretty(content)?)?;
    // Payments to the printed address are lost if a power failure loses the file.
    file.sync_all()?;
    Ok(File::open(path::absolute(path)?.with_file_name("."))?.sync_all()?)
}

fn create_key(path: &Path) -> Result<SigningKey> {
    let mut seed = Hash::ZERO;
    getrandom::fill(&mut seed.0)?;
    let key = SigningKey::from_seed(seed.0);
    create_file(
        path,
        &KeyFile {
            version: KEY_FILE_VERSION,
            address: Hash(*key.address()),
            seed,
        },
    )?;
    Ok(key)
}

fn parse_key(text: &str) -> Result<SigningKey> {
    // The parser's own message can quote the seed.
    let file: KeyFile = serde_json::from_str(text).map_err(|error| {
        anyhow!(
            "line {}: expected the JSON that `kiroa key new` writes, with `version`, and 64 hex \
             digits in `address` and `seed`",
            error.line()
        )
    })?;
    ensure!(
        file.version == KEY_FILE_VERSION,
        "expected version {KEY_FILE_VERSION}, found version {}",
        file.version
    );
    let key = SigningKey::from_seed(file.seed.0);
    ensure!(
        *key.address() == file.address.0,
        "`seed` is not the private key of address {}",
        file.address
    );
    Ok(key)
}

/// Reads the key file at `path`, which only its owner may have access to.
pub(super) fn load_key(path: &Path) -> Result<SigningKey> {
    let load = || {
        let mode = fs::metadata(path)?.permissions().mode() & 0o777;
        let key = parse_key(&read_text(path)?)?;
        ensure!(
            mode & 0o077 == 0,
            "its mode {mode:o} gives other users access; run `chmod 600` on it"
        );
        Ok(key)
    };
    load().with_context(|| format!("cannot use the key file {}", path.display()))
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let address = match arguments.action {
        Action::New { file } => *create_key(&file)
            .with_context(|| format!("cannot create the key file {}", file.display()))?
            .address(),
        Action::Multisig {
            file,
            threshold,
            members,
        } => {
            let account = Multisig::new(threshold, members.iter().map(|it| it.0).collect())?;
            create_file(&file, &MultisigFile::new(&account))
                .with_context(|| format!("cannot create {}", file.display()))?;
            account.derive_address()
        }
        Action::Address { file } => load_signer(&file)?.get_address(),
    };
    Ok(writeln!(io::stdout(), "{}", Hash(address))?)
}
