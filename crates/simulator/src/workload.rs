//! Small, contended blocks with every transaction kind.

use kiroa_ledger::{
    Address, Genesis, GenesisAsset, GenesisBalance, GenesisFile, Operation, Output, RecordId,
    SyntheticAccounts, TransactionBody, encode_timestamp,
};
use kiroa_reference::Reference;
use kiroa_types::{Block, BlockContext, Hash, Key, encode_batch};

use crate::{TrafficProfile, Workload, random::Random, runtime::compute_mock_signature};

const CHAIN_ID: u32 = 7;

/// The issuer of asset `index` is account `index`.
const ASSET_COUNT: u32 = 2;

fn derive_address(index: usize) -> Address {
    Hash::digest(&(index as u64).to_le_bytes()).0
}

fn read_counter(state: &Reference, record: RecordId<'_>) -> u64 {
    state
        .get_value(&record.derive_key())
        .to_counter()
        .unwrap_or(0)
}

impl Workload {
    pub(crate) fn build_genesis(&self) -> Genesis {
        let profile = match self {
            Self::Fixed { genesis, .. } => return genesis.clone(),
            Self::Generated(profile) => profile,
        };
        let assets = (0..ASSET_COUNT).map(|id| GenesisAsset {
            id,
            issuer: Hash(derive_address(id as usize)),
        });
        let balances = (0..profile.account_count).flat_map(|index| {
            (0..ASSET_COUNT).map(move |asset| GenesisBalance {
                address: Hash(derive_address(index)),
                asset,
                amount: if index % 4 == 3 {
                    0
                } else {
                    1000 + index as u64
                },
            })
        });
        let file = GenesisFile {
            chain_id: CHAIN_ID,
            min_fee: profile.min_fee,
            rules: None,
            authority: None,
            assets: assets.collect(),
            balances: balances.collect(),
            synthetic: Some(SyntheticAccounts {
                seed: 1,
                asset: 0,
                amount: 1,
                account_count: profile.idle_account_count,
                signer_count: 0,
            }),
        };
        Genesis::new(file).expect("every asset is declared once and has a supply")
    }

    /// Returns the block after `parent`, or `None` after the last block of a fixed workload. If
    /// `is_version_2_scheduled`, some transactions need rules 2, whatever the block's height.
    pub(crate) fn build_block(
        &self,
        parent: &Reference,
        is_version_2_scheduled: bool,
        random: &mut Random,
    ) -> Option<Block> {
        match self {
            Self::Fixed { blocks, .. } => {
                blocks.get(parent.header().version.height as usize).cloned()
            }
            Self::Generated(profile) => {
                let builder = BlockBuilder {
                    is_version_2_scheduled,
                    ..BlockBuilder::new(profile, parent, random)
                };
                Some(builder.build_block())
            }
        }
    }

    /// Returns a key to query, which may be absent.
    pub(crate) fn draw_key(&self, state: &Reference, random: &mut Random) -> Key {
        match (self, random.draw_index(4)) {
            (_, 0) => random.draw_hash(),
            (Self::Fixed { .. }, _) => random.choose_item(&state.list_records()).0,
            (Self::Generated(profile), kind) => {
                let address = derive_address(random.draw_index(profile.account_count));
                let record = if kind == 1 {
                    RecordId::Nonce(&address)
                } else {
                    RecordId::Balance(0, &address)
                };
                record.derive_key()
            }
        }
    }
}

struct BlockBuilder<'a> {
    profile: &'a TrafficProfile,
    parent: &'a Reference,
    random: &'a mut Random,
    /// For each account, the number of its transactions that are expected to increment its nonce.
    sent_counts: Vec<u64>,
    previous_recipient: usize,
    is_version_2_scheduled: bool,
}

impl<'a> BlockBuilder<'a> {
    fn new(profile: &'a TrafficProfile, parent: &'a Reference, random: &'a mut Random) -> Self {
        Self {
            profile,
            parent,
            random,
            sent_counts: vec![0; profile.account_count],
            previous_recipient: 0,
            is_version_2_scheduled: false,
        }
    }

    fn draw_account(&mut self) -> usize {
        self.random.draw_index(self.profile.account_count)
    }

    fn build_block(mut self) -> Block {
        let context = BlockContext {
            height: self.parent.header().version.height + 1,
            fee_recipient: derive_address(self.draw_account()),
        };
        let batch_count = self
            .random
            .choose_item(&[0, 1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 5]);
        let batches: Vec<_> = (0..batch_count)
            .map(|_| {
                let count = self
                    .random
                    .draw_index(self.profile.max_transactions.div_ceil(batch_count) + 1);
                encode_batch(
                    &(0..count)
                        .map(|_| self.build_transaction())
                        .collect::<Vec<_>>(),
                )
            })
            .collect();
        Block::from_batches(context, &batches).expect("the block is within the limits")
    }

    fn build_transaction(&mut self) -> Vec<u8> {
        let needs_version_2 = self.is_version_2_scheduled && self.random.draw_bool(0.2);
        if needs_version_2 && self.random.draw_bool(0.1) {
            return encode_timestamp(self.random.draw_u64()).into();
        }
        let asset = u32::from(self.random.draw_bool(0.15));
        let is_issuer_operation = self.random.draw_bool(0.12);
        let sender_index = if is_issuer_operation && self.random.draw_bool(0.9) {
            asset as usize
        } else if self.random.draw_bool(self.profile.chain_probability) {
            self.previous_recipient
        } else {
            self.draw_account()
        };
        let sender = derive_address(sender_index);
        let outputs =
            self.draw_outputs(read_counter(self.parent, RecordId::Balance(asset, &sender)));
        let fee_payer = self
            .random
            .draw_bool(0.15)
            .then(|| derive_address(self.draw_account()));
        let mut body = TransactionBody {
            chain_id: CHAIN_ID,
            lane: 0,
            asset,
            nonce: read_counter(self.parent, RecordId::Nonce(&sender))
                + self.sent_counts[sender_index],
            expiry_height: u64::MAX,
            fee: self.profile.min_fee * outputs.len() as u64 + self.random.draw_between(0, 1),
            sender: &sender,
            fee_payer: fee_payer.as_ref(),
            memo: &self.random.draw_u64().to_le_bytes(),
            operation: self.draw_operation(is_issuer_operation, &outputs),
        };
        if needs_version_2 {
            // Lane 0 keeps its nonces, whether or not this transaction is malformed.
            body.lane = self.random.draw_between(1, 8) as u16;
            body.nonce = read_counter(self.parent, RecordId::LaneNonce(body.lane, &sender));
            body.operation = match self.random.draw_index(4) {
                0 => Operation::Hold(&outputs[0], u64::MAX),
                1 => Operation::SetMinFee(self.profile.min_fee),
                _ => body.operation,
            };
        }
        let mut bytes = Vec::new();
        body.append_to(&mut bytes);
        let signature = compute_mock_signature(&bytes);
        bytes.extend(signature.repeat(1 + usize::from(fee_payer.is_some())));
        match self.random.draw_index(40) {
            0 => bytes.truncate(self.random.draw_index(bytes.len())),
            1 => *bytes.last_mut().expect("a signature was appended") ^= 1,
            _ => self.sent_counts[sender_index] += u64::from(!needs_version_2),
        }
        bytes
    }

    fn draw_outputs(&mut self, balance: u64) -> Vec<Output> {
        (0..self.random.choose_item(&[1, 1, 1, 2, 4]))
            .map(|_| {
                self.previous_recipient = self.draw_account();
                let amount = self.random.draw_between(1, balance / 3 + 10);
                Output::new(derive_address(self.previous_recipient), amount)
            })
            .collect()
    }

    fn draw_operation<'o>(
        &mut self,
        is_issuer_operation: bool,
        outputs: &'o [Output],
    ) -> Operation<'o> {
        let output = &outputs[0];
        if is_issuer_operation {
            match self.random.draw_index(3) {
                0 => Operation::Mint(output),
                1 => Operation::Burn(output.amount()),
                _ => Operation::SetFrozen(&output.recipient, self.random.draw_bool(0.25)),
            }
        } else if self.random.draw_bool(self.profile.sweep_probability) {
            Operation::Sweep(&output.recipient)
        } else {
            Operation::Transfer(outputs)
        }
    }
}
