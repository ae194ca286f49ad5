//! `kiroa pay`.

use anyhow::Result;
use kiroa_ledger::{Operation, Output};
use kiroa_types::Hash;

use super::signing::BodyArguments;

/// Sign a payment and print it as one line of hex, for `kiroa transaction submit` or `kiroa pack`.
///
/// With --dir, the chain id, minimum fee and nonce come from the cluster's committed state. With
/// --gateway they come from a gateway, and the nonce follows the sender's pending payments. To sign
/// offline, give --chain-id, --fee and --nonce instead. The command submits nothing.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    /// The recipient's address, in hex.
    #[arg(long, value_name = "ADDRESS")]
    to: Hash,
    /// The amount, in the asset's smallest unit.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    amount: u64,
    #[command(flatten)]
    body: BodyArguments,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let outputs = [Output::new(arguments.to.0, arguments.amount)];
    arguments.body.sign_operation(Operation::Transfer(&outputs))
}
