//! `kiroa hold`.

use std::{
    io::{self, Write},
    num::NonZeroU64,
};

use anyhow::{Context, Result};
use kiroa_ledger::{HoldId, Operation, Output};
use kiroa_types::Hash;

use super::signing::{BodyArguments, print_transaction};

/// Sign a hold of rules 2, or its capture or void, and print it like `kiroa pay`.
///
/// The flags precede the operation. A hold is named PAYER:LANE:NONCE, after the transaction that
/// created it. The command submits nothing.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    body: BodyArguments,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Reserve AMOUNT for RECIPIENT up to LAST_HEIGHT, and print the hold's name on standard error.
    Create {
        recipient: Hash,
        amount: NonZeroU64,
        last_height: u64,
    },
    /// As the recipient, take AMOUNT of the hold, and return the rest.
    Capture {
        #[arg(value_parser = parse_hold_id)]
        hold: HoldId,
        amount: NonZeroU64,
    },
    /// Return the hold to its payer: as the recipient or the issuer, or as anyone after its last height.
    Void {
        #[arg(value_parser = parse_hold_id)]
        hold: HoldId,
    },
}

pub(super) fn parse_hold_id(text: &str) -> Result<HoldId> {
    let parse_fields = || {
        let [payer, lane, nonce] = Vec::from_iter(text.split(':')).try_into().ok()?;
        let Hash(payer) = str::parse(payer).ok()?;
        Some(HoldId::new(payer, lane.parse().ok()?, nonce.parse().ok()?))
    };
    parse_fields().context("expected PAYER:LANE:NONCE")
}

pub(crate) fn run(Arguments { body, action }: Arguments) -> Result<()> {
    match action {
        Action::Create {
            recipient,
            amount,
            last_height,
        } => {
            let output = Output::new(recipient.0, amount.get());
            let partial = body.create_partial(Operation::Hold(&output, last_height), &[])?;
            let body = partial.decode_body();
            writeln!(
                io::stderr(),
                "hold {}",
                HoldId::new(*body.sender, body.lane, body.nonce)
            )?;
            print_transaction(&partial)
        }
        Action::Capture { hold, amount } => {
            body.sign_operation(Operation::Capture(&hold, amount.get()))
        }
        Action::Void { hold } => body.sign_operation(Operation::Void(&hold)),
    }
}
