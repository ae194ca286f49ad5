//! `kiroa exchange`.

use std::{num::NonZeroU64, path::PathBuf};

use anyhow::{Context, Result, ensure};
use kiroa_ledger::{Leg, MAX_LEGS, Operation};
use kiroa_types::Hash;

use super::signing::{BodyArguments, print_transaction};

/// Sign an atomic exchange of rules 2, in which several accounts pay in any assets, or none does.
///
/// It prints a partial transaction, to which each other payer adds its signature with `kiroa sign`.
/// --asset is that of the fee. The command submits nothing.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// One payment; up to 16.
    #[arg(long = "leg", required = true, value_name = "PAYER:RECIPIENT:ASSET:AMOUNT", value_parser = parse_leg)]
    legs: Vec<Leg>,
    /// The file of a payer that is a k-of-n account, or a key file that also signs.
    #[arg(long = "account", value_name = "FILE")]
    accounts: Vec<PathBuf>,
    #[command(flatten)]
    body: BodyArguments,
}

fn parse_leg(text: &str) -> Result<Leg> {
    let parse_fields = || {
        let [payer, recipient, asset, amount] = Vec::from_iter(text.split(':')).try_into().ok()?;
        let (Hash(payer), Hash(recipient)) = (str::parse(payer).ok()?, recipient.parse().ok()?);
        let amount: NonZeroU64 = amount.parse().ok()?;
        Some(Leg::new(
            payer,
            recipient,
            asset.parse().ok()?,
            amount.get(),
        ))
    };
    parse_fields().context("expected PAYER:RECIPIENT:ASSET:AMOUNT, with an amount above 0")
}

pub(crate) fn run(
    Arguments {
        legs,
        accounts,
        body,
    }: Arguments,
) -> Result<()> {
    ensure!(
        legs.len() <= MAX_LEGS,
        "--leg is given {} times; the limit is {MAX_LEGS}",
        legs.len()
    );
    print_transaction(&body.create_partial(Operation::Exchange(&legs), &accounts)?)
}
