//! `kiroa sign`.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::{Result, bail, ensure};
use kiroa_ledger::{Leg, Operation, Output, SigningError, TransactionBody};
use kiroa_types::Hash;

use super::{
    key::load_key,
    pack::parse_lines,
    signing::{describe_missing_signatures, parse_partial, print_transaction},
};

/// Add a signature to partial transactions, such as those of a k-of-n account.
///
/// It describes each on standard error, and prints it again: in hex once it has all its signatures.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The signer's key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The account to sign for: the key's own address, or a k-of-n account that has it as a member.
    /// Needed if the key could sign for several.
    #[arg(long = "for", value_name = "ADDRESS")]
    account: Option<Hash>,
    /// A file with one partial transaction on each line, or `-` for standard input. Blank lines and
    /// `#` comments are ignored.
    #[arg(default_value = "-")]
    file: PathBuf,
}

fn describe_operation(operation: Operation<'_>) -> String {
    let describe_output = |it: &Output| format!("{} to {}", it.amount(), Hash(it.recipient));
    match operation {
        Operation::Transfer(outputs) => format!(
            "pay {}",
            Vec::from_iter(outputs.iter().map(describe_output)).join(", ")
        ),
        Operation::Sweep(recipient) => format!("pay the whole balance to {}", Hash(*recipient)),
        Operation::Mint(output) => format!("mint {}", describe_output(output)),
        Operation::Exchange(legs) => {
            let describe_leg = |it: &Leg| {
                format!(
                    "{} of asset {} from {} to {}",
                    it.amount(),
                    it.asset(),
                    Hash(it.payer),
                    Hash(it.recipient)
                )
            };
            format!(
                "exchange {}, with the fee",
                Vec::from_iter(legs.iter().map(describe_leg)).join(", ")
            )
        }
        Operation::Hold(output, height) => {
            format!("hold {} up to height {height}", describe_output(output))
        }
        Operation::Capture(id, amount) => format!("capture {amount} of the hold {id}"),
        Operation::Void(id) => format!("void the hold {id}"),
        Operation::Burn(amount) => format!("burn {amount}"),
        Operation::SetFrozen(address, true) => format!("freeze {}", Hash(*address)),
        Operation::SetFrozen(address, false) => format!("unfreeze {}", Hash(*address)),
        Operation::BurnFrozen(address, amount) => format!("burn {amount} of {}", Hash(*address)),
        Operation::SetIssuer(issuer) => format!("set the issuer to {}", Hash(*issuer)),
        Operation::CreateAsset(issuer, min_fee) => format!(
            "create the asset with issuer {} and min_fee {min_fee}",
            Hash(*issuer)
        ),
        Operation::SetMinFee(min_fee) => format!("set min_fee to {min_fee}"),
        Operation::SetAuthority(address) => format!("set the authority to {}", Hash(*address)),
    }
}

pub(super) fn describe_body(body: &TransactionBody<'_>) -> String {
    let TransactionBody {
        chain_id,
        asset,
        lane,
        nonce,
        fee,
        expiry_height,
        ..
    } = body;
    format!(
        "{} in asset {asset}; sender {}, lane {lane}, nonce {nonce}, fee {fee} paid by {}, chain {chain_id}, expiry_height {expiry_height}, memo \"{}\"",
        describe_operation(body.operation),
        Hash(*body.sender),
        Hash(*body.fee_payer.unwrap_or(body.sender)),
        body.memo.escape_ascii(),
    )
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let (key, path) = (load_key(&arguments.key)?, arguments.file.display());
    let partials = parse_lines(&arguments.file, |line| {
        let mut partial = parse_partial(line)?;
        let account = match arguments.account {
            Some(Hash(account)) => partial.sign_for(&account, &key).map(|()| account),
            None => partial.sign(&key),
        };
        match account {
            Err(error @ SigningError::SeveralAccounts { .. }) => bail!("{error} with --for"),
            Err(error @ (SigningError::NotASigner(_) | SigningError::NotAMember { .. })) => bail!(
                "{error}. Members can sign only for a k-of-n account whose file was given as --key, --fee-payer or --account"
            ),
            account => Ok((Hash(account?), partial)),
        }
    })?;
    ensure!(!partials.is_empty(), "{path} has no transaction");
    partials.iter().try_for_each(|(account, partial)| {
        writeln!(
            io::stderr(),
            "signed for {account}: {}",
            describe_body(&partial.decode_body())
        )?;
        if let Some(missing) = describe_missing_signatures(partial) {
            writeln!(io::stderr(), "it still needs {missing}")?;
        }
        print_transaction(partial)
    })
}
