//! The records, each with its leaf of the trie.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use crate::{
    transaction::{Hold, HoldId},
    trie::{Hash, hash_leaf, hash_parts},
};

/// A `u32` is an asset, and a `u16` a lane.
#[derive(Clone, Copy)]
pub(crate) enum RecordId {
    Config(u32),
    Nonce(Hash, u16),
    Balance(u32, Hash),
    Frozen(u32, Hash),
    Asset(u32),
    Authority,
    Hold(u32, HoldId),
}

impl RecordId {
    pub(crate) fn derive_key(self) -> Hash {
        match self {
            Self::Config(0) => hash_parts(&[&[0]]),
            Self::Config(asset) => hash_parts(&[&[0], &asset.to_le_bytes()]),
            Self::Nonce(address, 0) => hash_parts(&[&[1], &address]),
            Self::Nonce(address, lane) => hash_parts(&[&[1], &address, &lane.to_le_bytes()]),
            Self::Balance(asset, address) => hash_parts(&[&[2], &asset.to_le_bytes(), &address]),
            Self::Frozen(asset, address) => hash_parts(&[&[3], &asset.to_le_bytes(), &address]),
            Self::Asset(asset) => hash_parts(&[&[4], &asset.to_le_bytes()]),
            Self::Authority => hash_parts(&[&[5]]),
            Self::Hold(asset, id) => hash_parts(&[&[6], &asset.to_le_bytes(), &id.encode()]),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Config {
    pub(crate) chain_id: u32,
    pub(crate) min_fee: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Asset {
    pub(crate) issuer: Hash,
    pub(crate) supply: u64,
}

#[derive(Clone, Default)]
pub(crate) struct State {
    configs: BTreeMap<u32, Config>,
    nonces: BTreeMap<(Hash, u16), u64>,
    balances: BTreeMap<(u32, Hash), u64>,
    assets: BTreeMap<u32, Asset>,
    authority: Option<Hash>,
    holds: BTreeMap<(u32, HoldId), Hold>,
    /// The leaf hash of every record.
    leaves: BTreeMap<Hash, Hash>,
}

impl State {
    pub(crate) fn list_leaves(&self) -> Vec<(Hash, Hash)> {
        self.leaves
            .iter()
            .map(|(key, leaf)| (*key, *leaf))
            .collect()
    }

    /// Fails unless the balances and holds of each asset total its supply.
    pub(crate) fn check_supplies(&self) -> Result<()> {
        let mut totals = BTreeMap::from_iter(self.assets.keys().map(|asset| (*asset, 0)));
        let balances = self.balances.iter().map(|(key, amount)| (key.0, *amount));
        let holds = self.holds.iter().map(|(key, hold)| (key.0, hold.amount));
        for (asset, amount) in balances.chain(holds) {
            *totals.entry(asset).or_default() += u128::from(amount);
        }
        for (asset, total) in totals {
            let supply = self.get_asset(asset).map_or(0, |it| it.supply);
            ensure!(
                total == u128::from(supply),
                "asset {asset} has a supply of {supply}, but its balances and holds total {total}"
            );
        }
        Ok(())
    }

    /// Returns the config record of `asset` itself.
    pub(super) fn find_config(&self, asset: u32) -> Option<Config> {
        self.configs.get(&asset).copied()
    }

    /// Returns the config of `asset`, or else that of asset 0.
    pub(crate) fn get_config(&self, asset: u32) -> Config {
        self.find_config(asset).unwrap_or(self.configs[&0])
    }

    pub(super) fn set_config(&mut self, asset: u32, config: Config) {
        self.configs.insert(asset, config);
        let value = [
            &config.chain_id.to_le_bytes()[..],
            &config.min_fee.to_le_bytes(),
        ];
        self.set_leaf(RecordId::Config(asset), Some(&value.concat()));
    }

    pub(crate) fn get_nonce(&self, address: Hash, lane: u16) -> u64 {
        self.nonces.get(&(address, lane)).copied().unwrap_or(0)
    }

    pub(super) fn increment_nonce(&mut self, address: Hash, lane: u16) {
        let nonce = self.get_nonce(address, lane) + 1;
        self.nonces.insert((address, lane), nonce);
        self.set_leaf(RecordId::Nonce(address, lane), Some(&nonce.to_le_bytes()));
    }

    pub(crate) fn get_balance(&self, asset: u32, address: Hash) -> u64 {
        self.balances.get(&(asset, address)).copied().unwrap_or(0)
    }

    pub(super) fn set_balance(&mut self, asset: u32, address: Hash, amount: u64) {
        self.balances.insert((asset, address), amount);
        let id = RecordId::Balance(asset, address);
        self.set_leaf(id, (amount > 0).then_some(&amount.to_le_bytes()));
    }

    pub(super) fn credit_balance(&mut self, asset: u32, address: Hash, amount: u64) {
        let balance = self.get_balance(asset, address).checked_add(amount);
        self.set_balance(
            asset,
            address,
            balance.expect("the supply bounds every balance"),
        );
    }

    pub(crate) fn is_frozen(&self, asset: u32, address: Hash) -> bool {
        self.leaves
            .contains_key(&RecordId::Frozen(asset, address).derive_key())
    }

    pub(super) fn set_frozen(&mut self, asset: u32, address: Hash, is_frozen: bool) {
        self.set_leaf(RecordId::Frozen(asset, address), is_frozen.then_some(&[1]));
    }

    pub(crate) fn get_asset(&self, id: u32) -> Option<Asset> {
        self.assets.get(&id).copied()
    }

    pub(crate) fn get_issuer(&self, asset: u32) -> Option<Hash> {
        self.get_asset(asset).map(|asset| asset.issuer)
    }

    pub(super) fn set_asset(&mut self, id: u32, asset: Asset) {
        self.assets.insert(id, asset);
        let value = [&asset.issuer[..], &asset.supply.to_le_bytes()];
        self.set_leaf(RecordId::Asset(id), Some(&value.concat()));
    }

    pub(crate) fn get_authority(&self) -> Option<Hash> {
        self.authority.or(self.get_issuer(0))
    }

    pub(super) fn set_authority(&mut self, address: Hash) {
        self.authority = Some(address);
        self.set_leaf(RecordId::Authority, Some(&address));
    }

    /// Returns the holds by asset and id.
    pub(crate) fn get_holds(&self) -> &BTreeMap<(u32, HoldId), Hold> {
        &self.holds
    }

    pub(super) fn set_hold(&mut self, asset: u32, id: HoldId, hold: Option<Hold>) {
        match hold {
            Some(hold) => self.holds.insert((asset, id), hold),
            None => self.holds.remove(&(asset, id)),
        };
        let value = hold.as_ref().map(Hold::encode);
        self.set_leaf(RecordId::Hold(asset, id), value.as_deref());
    }

    fn set_leaf(&mut self, id: RecordId, value: Option<&[u8]>) {
        let key = id.derive_key();
        match value {
            Some(value) => self
                .leaves
                .insert(key, hash_leaf(&key, &hash_parts(&[value]))),
            None => self.leaves.remove(&key),
        };
    }
}
