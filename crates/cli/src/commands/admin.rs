//! `kiroa admin`.

use std::num::NonZeroU64;

use anyhow::{Context, Result};
use kiroa_ledger::{Operation, Output};
use kiroa_types::Hash;

use super::{key::load_signer, signing::BodyArguments};

/// Sign an operation of an issuer or of the chain's authority, and print it like `kiroa pay`.
///
/// The flags precede the operation, and --asset selects its asset. Rules 1 have only mint, burn,
/// freeze and unfreeze. The command submits nothing.
#[derive(Debug, clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    body: BodyArguments,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// As the issuer, create AMOUNT and credit it to RECIPIENT.
    Mint { recipient: Hash, amount: NonZeroU64 },
    /// As the issuer, destroy AMOUNT of its own balance.
    Burn { amount: NonZeroU64 },
    /// As the issuer, keep ADDRESS from spending.
    Freeze { address: Hash },
    /// As the issuer, let ADDRESS spend again.
    Unfreeze { address: Hash },
    /// As the issuer, destroy AMOUNT of the balance of the frozen ADDRESS.
    BurnFrozen { address: Hash, amount: NonZeroU64 },
    /// As the issuer or the authority, replace the issuer.
    SetIssuer { issuer: Hash },
    /// As the authority, create the asset with a supply of 0.
    CreateAsset { issuer: Hash, min_fee: u64 },
    /// As the authority, set the asset's minimum fee.
    SetMinFee { min_fee: u64 },
    /// As the authority, make the account of --fee-payer the authority. Both must sign.
    SetAuthority,
}

pub(crate) fn run(Arguments { body, action }: Arguments) -> Result<()> {
    let (output, authority);
    body.sign_operation(match &action {
        Action::Mint { recipient, amount } => {
            output = Output::new(recipient.0, amount.get());
            Operation::Mint(&output)
        }
        Action::Burn { amount } => Operation::Burn(amount.get()),
        Action::Freeze { address } => Operation::SetFrozen(&address.0, true),
        Action::Unfreeze { address } => Operation::SetFrozen(&address.0, false),
        Action::BurnFrozen { address, amount } => Operation::BurnFrozen(&address.0, amount.get()),
        Action::SetIssuer { issuer } => Operation::SetIssuer(&issuer.0),
        Action::CreateAsset { issuer, min_fee } => Operation::CreateAsset(&issuer.0, *min_fee),
        Action::SetMinFee { min_fee } => Operation::SetMinFee(*min_fee),
        Action::SetAuthority => {
            let path = body
                .fee_payer
                .as_ref()
                .context("set-authority needs the new authority as --fee-payer")?;
            authority = load_signer(path)?.get_address();
            Operation::SetAuthority(&authority)
        }
    })
}
