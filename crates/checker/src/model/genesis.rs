//! The state of a genesis file. The file is assumed to be one that the product accepts.

use anyhow::{Context, Result};
use ed25519_zebra::{SigningKey, VerificationKey};
use rayon::prelude::*;
use serde_json::Value;

use super::{
    Rules, State,
    state::{Asset, Config},
};
use crate::trie::{Hash, hash_parts};

fn derive_address(seed: u64, index: u64, signer_count: u64) -> Hash {
    let secret = hash_parts(&[
        b"kiroa/synthetic/v1",
        &seed.to_le_bytes(),
        &index.to_le_bytes(),
    ]);
    if index < signer_count {
        VerificationKey::from(&SigningKey::from(secret)).into()
    } else {
        secret
    }
}

fn get_number(object: &Value, name: &str) -> Result<u64> {
    let number = object[name].as_u64();
    number.with_context(|| format!("the genesis field {name} is not an integer"))
}

fn get_address(object: &Value, name: &str) -> Result<Hash> {
    let digits = object[name].as_str().unwrap_or_default();
    hex::FromHex::from_hex(digits.trim_start_matches("0x"))
        .with_context(|| format!("the genesis field {name} is not an address"))
}

pub(super) fn load_state(text: &str) -> Result<(State, Rules)> {
    let genesis: Value = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
    let rules = if genesis["rules"] == 2 {
        Rules::Native
    } else {
        Rules::Original
    };
    let config = Config {
        chain_id: get_number(&genesis, "chain_id")?.try_into()?,
        min_fee: get_number(&genesis, "min_fee")?,
    };
    let mut state = State::default();
    state.set_config(0, config);
    if rules == Rules::Native {
        state.set_authority(get_address(&genesis, "authority")?);
    }
    for asset in genesis["assets"].as_array().into_iter().flatten() {
        let (id, issuer) = (
            get_number(asset, "id")?.try_into()?,
            get_address(asset, "issuer")?,
        );
        state.set_asset(id, Asset { issuer, supply: 0 });
        if rules == Rules::Native {
            state.set_config(id, config);
        }
    }
    let mut balances = Vec::new();
    for balance in genesis["balances"].as_array().into_iter().flatten() {
        balances.push((get_address(balance, "address")?, balance));
    }
    if let Some(synthetic) = genesis.get("synthetic") {
        let (seed, signer_count) = (
            get_number(synthetic, "seed")?,
            get_number(synthetic, "signer_count")?,
        );
        let indexes = (0..get_number(synthetic, "account_count")?).into_par_iter();
        balances.par_extend(
            indexes.map(|index| (derive_address(seed, index, signer_count), synthetic)),
        );
    }
    for (address, balance) in balances {
        let (id, amount) = (
            get_number(balance, "asset")?.try_into()?,
            get_number(balance, "amount")?,
        );
        let mut asset = state
            .get_asset(id)
            .context("the genesis has an undeclared asset")?;
        asset.supply = asset
            .supply
            .checked_add(amount)
            .context("a genesis supply overflows")?;
        state.set_asset(id, asset);
        state.credit_balance(id, address, amount);
    }
    Ok((state, rules))
}
