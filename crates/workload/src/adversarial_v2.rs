//! A dense mix of every kind and status of rules 2, with lanes and k-of-n accounts.

use kiroa_ledger::{
    Address, AssetRecord, Genesis, HoldId, HoldRecord, Ledger, Leg, Multisig, Operation, Output,
    PartialTransaction, RecordId, SigningKey, TransactionBody, encode_timestamp, resolve_authority,
};
use kiroa_types::{Block, BlockContext, encode_batch};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use crate::{WorkloadConfig, WorkloadError, config::CHAIN_ID, tracked_state::TrackedState};

const MAX_KEY_COUNT: u64 = 6;

/// An endless sequence of signed blocks from height 1, for a chain that has or schedules rules 2.
#[derive(Clone, Debug)]
pub struct AdversaryV2 {
    config: WorkloadConfig,
    genesis: Genesis,
    keys: Vec<SigningKey>,
    multisigs: Vec<Multisig>,
    addresses: Vec<Address>,
    /// The asset and id of each hold that a transaction has tried to create.
    holds: Vec<(u32, HoldId)>,
    state: TrackedState,
    rng: ChaCha8Rng,
    height: u64,
}

impl AdversaryV2 {
    /// Transactions name the assets below this one. The genesis declares the first two, and the
    /// last is never created.
    pub const ASSET_COUNT: u32 = 6;

    /// Generates blocks for the schedule of `ledger`. It ignores `config.kind`.
    pub fn new(config: WorkloadConfig, ledger: Ledger) -> Result<Self, WorkloadError> {
        let genesis = config.build_genesis_for(ledger)?;
        let key_count = config.signer_count.min(MAX_KEY_COUNT);
        let seeds = config.get_accounts().derive_secrets(0..key_count);
        let keys = Vec::from_iter(seeds.into_iter().map(SigningKey::from_seed));
        let mut addresses = Vec::from_iter(keys.iter().map(|key| *key.address()));
        let create_multisig = |(threshold, member_count): (u8, usize)| {
            let members = addresses.iter().take(member_count).copied();
            Multisig::new(threshold, members.collect()).expect("there are at least 2 signers")
        };
        let multisigs = Vec::from([(1, 1), (2, 3), (1, 6)].map(create_multisig));
        addresses.extend(multisigs.iter().map(Multisig::derive_address));
        Ok(Self {
            state: TrackedState::new(ledger, &genesis, key_count),
            rng: ChaCha8Rng::seed_from_u64(config.seed),
            config,
            genesis,
            keys,
            multisigs,
            addresses,
            holds: Vec::new(),
            height: 0,
        })
    }

    /// Returns the genesis on which the blocks execute.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns every address that the blocks name.
    pub fn addresses(&self) -> &[Address] {
        &self.addresses
    }

    /// Returns the asset and id of every hold that may exist.
    pub fn holds(&self) -> &[(u32, HoldId)] {
        &self.holds
    }

    /// Generates the next block. It fails only if the transactions exceed the block size limit.
    pub fn generate_block(&mut self) -> Result<Block, WorkloadError> {
        self.height += 1;
        let context = BlockContext {
            height: self.height,
            fee_recipient: self.draw_address(),
        };
        let count = self.config.count_transactions(self.height);
        let transactions = Vec::from_iter((0..count).map(|_| self.draw_transaction(&context)));
        let batch_length = count.div_ceil(self.config.batch_count).max(1);
        let batches = Vec::from_iter(transactions.chunks(batch_length).map(encode_batch));
        Ok(Block::from_batches(context, &batches)?)
    }

    fn draw_address(&mut self) -> Address {
        *self
            .addresses
            .choose(&mut self.rng)
            .expect("there are accounts")
    }

    fn draw_amount(&mut self, balance: u64) -> u64 {
        match self.rng.random_range(0..30) {
            0 => u64::MAX,
            1..4 => balance.max(1),
            4..7 => balance.saturating_sub(1).max(1),
            _ => self.rng.random_range(1..=(balance / 4).max(1000)),
        }
    }

    fn draw_leg(&mut self) -> Leg {
        let (payer, asset) = (self.draw_address(), self.rng.random_ratio(1, 4).into());
        let balance = self.state.read_counter(RecordId::Balance(asset, &payer));
        Leg::new(payer, self.draw_address(), asset, self.draw_amount(balance))
    }

    /// Usually draws the address that may send an operation of `kind` on `asset`.
    fn draw_sender(&mut self, kind: u8, asset: u32) -> Address {
        let state = &mut self.state;
        let issuer = AssetRecord::decode(state.read_value(RecordId::Asset(asset)).as_bytes());
        let [authority, first_asset] =
            [RecordId::Authority, RecordId::Asset(0)].map(|it| state.read_value(it));
        let authority = resolve_authority(authority.as_bytes(), first_asset.as_bytes());
        let administrator = match kind {
            _ if self.rng.random_ratio(1, 6) => None,
            0 | 1 | 10 | 11 => None,
            6 if self.rng.random() => authority,
            2..=6 | 12 | 13 => issuer.map(|asset| asset.issuer),
            _ => authority,
        };
        administrator.unwrap_or_else(|| self.draw_address())
    }

    fn draw_transaction(&mut self, context: &BlockContext) -> Vec<u8> {
        if self.rng.random_ratio(1, 100) {
            return encode_timestamp(self.rng.random()).to_vec();
        }
        let kind = self.rng.random_range(0..26u8).saturating_sub(12);
        let asset_count = Self::ASSET_COUNT - u32::from(kind == 7);
        let asset = self.rng.random_range(0..asset_count) * u32::from(self.rng.random_ratio(2, 3));
        let recent_holds = &self.holds[self.holds.len().saturating_sub(8)..];
        let recent_hold = recent_holds.choose(&mut self.rng).filter(|_| kind >= 12);
        let (asset, hold_id) = recent_hold
            .copied()
            .unwrap_or((asset, HoldId::new(self.addresses[0], 0, 0)));
        let hold = HoldRecord::decode(
            self.state
                .read_value(RecordId::Hold(asset, &hold_id))
                .as_bytes(),
        )
        .filter(|_| kind >= 12);
        let sender = match hold {
            Some(hold) if self.rng.random_ratio(2, 3) => hold.recipient,
            _ => self.draw_sender(kind, asset),
        };
        let target = self.draw_address();
        let debited = if kind == 5 { &target } else { &sender };
        let balance = self.state.read_counter(RecordId::Balance(asset, debited));
        let balance = hold.map_or(balance, |hold| hold.amount);
        let legs = [(); 3].map(|()| self.draw_leg());
        let outputs =
            [target, self.draw_address()].map(|it| Output::new(it, self.draw_amount(balance)));
        let (other_payer, rng) = (self.draw_address(), &mut self.rng);
        let (amount, min_fee) = (outputs[0].amount(), rng.random_range(0..3));
        let operation = match kind {
            0 => Operation::Transfer(&outputs[..1 + usize::from(rng.random_ratio(1, 5))]),
            1 => Operation::Sweep(&target),
            2 => Operation::Mint(&outputs[0]),
            3 => Operation::Burn(amount),
            4 => Operation::SetFrozen(&target, rng.random()),
            5 => Operation::BurnFrozen(&target, amount),
            6 => Operation::SetIssuer(&target),
            7 => Operation::CreateAsset(&target, min_fee),
            8 => Operation::SetMinFee(min_fee),
            9 => Operation::SetAuthority(&target),
            10 => Operation::Exchange(&legs[..rng.random_range(1..=3)]),
            11 => Operation::Hold(&outputs[0], context.height + rng.random_range(0..5) - 1),
            12 => Operation::Capture(&hold_id, amount),
            _ => Operation::Void(&hold_id),
        };
        let lane = [0, 0, 1, u16::MAX][rng.random_range(0..4)];
        let mut body = TransactionBody {
            chain_id: CHAIN_ID,
            asset,
            lane,
            nonce: self.state.read_counter(RecordId::LaneNonce(lane, &sender)),
            expiry_height: context.height,
            fee: if operation.may_be_exempt() && rng.random() {
                0
            } else {
                rng.random_range(0..8)
            },
            sender: &sender,
            fee_payer: match rng.random_range(0..4) {
                0 => Some(&other_payer),
                _ => (kind == 9).then_some(&target),
            },
            memo: &[],
            operation,
        };
        let defect = rng.random_range(0..80);
        match defect {
            0 => body.chain_id += 1,
            1 => body.expiry_height -= 1,
            2 => body.nonce += 1,
            3 => body.nonce = body.nonce.wrapping_sub(1),
            _ => {}
        }
        if kind == 11 {
            self.holds
                .push((asset, HoldId::new(sender, lane, body.nonce)));
        }
        let mut bytes = self.sign_body(&body);
        match defect {
            4 => drop(bytes.pop()),
            // Any byte of the signatures: also a threshold, a member or an index.
            5..8 => {
                let distance = self.rng.random_range(1..=bytes.len() - body.encode().len());
                let index = bytes.len() - distance;
                bytes[index] ^= 1;
            }
            _ => self.state.execute_transaction(context, &bytes),
        }
        bytes
    }

    /// Signs with the keys in a random order, so that the subsets of the members vary.
    fn sign_body(&mut self, body: &TransactionBody<'_>) -> Vec<u8> {
        let partial = PartialTransaction::new(body.encode(), self.multisigs.clone());
        let mut partial = partial.expect("every field is in its range");
        self.keys.shuffle(&mut self.rng);
        let mut keys = self.keys.iter();
        let add_signature = |key: &SigningKey| {
            for account in partial.list_roles(key.address()) {
                partial
                    .sign_for(&account, key)
                    .expect("the key has this role");
            }
            partial.assemble()
        };
        keys.find_map(add_signature)
            .expect("the keys include every signer's")
    }
}
