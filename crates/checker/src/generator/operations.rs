//! Drawing the body of a transaction. Most fields are valid in the current state, and the others are
//! at or just beyond a limit.

use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{ASSETS, Generator};
use crate::{
    transaction::{Hold, HoldId},
    trie::Hash,
};

const LANES: [u16; 6] = [0, 0, 0, 1, 256, u16::MAX];
/// Each kind with its weight. The kinds of rules 1 come first.
const KINDS: [(u8, u32); 14] = [
    (0, 14),
    (1, 2),
    (2, 10),
    (3, 4),
    (4, 7),
    (16, 3),
    (17, 3),
    (18, 1),
    (19, 3),
    (20, 2),
    (21, 20),
    (22, 14),
    (23, 9),
    (24, 8),
];

/// The fields of a body that depend on its operation.
struct Draft {
    kind: u8,
    asset: u32,
    sender: Hash,
    fee_payer: Option<Hash>,
    payload: Vec<u8>,
    /// The number of outputs or legs, and otherwise 1.
    fee_factor: u64,
    leg_payers: Vec<Hash>,
}

impl Generator {
    fn is_drawn(&mut self, percent: u32) -> bool {
        self.random.random_ratio(percent, 100)
    }

    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.random).expect("items is not empty")
    }

    /// Under rules 1 this is seldom true, and makes the transaction malformed.
    fn is_using_rules_2(&mut self) -> bool {
        self.context.rules.get_version(self.context.height) == 2 || self.is_drawn(5)
    }

    pub(super) fn draw_address(&mut self) -> Hash {
        let addresses = match (self.is_drawn(2), self.is_using_rules_2()) {
            (true, _) => &self.accounts.unusable,
            (false, true) => &self.accounts.signers,
            (false, false) => &self.accounts.singles,
        };
        *addresses.choose(&mut self.random).unwrap()
    }

    /// Returns the first of a few draws that satisfies `is_preferred`, or else any address.
    fn prefer_address(&mut self, is_preferred: impl Fn(&Self, Hash) -> bool) -> Hash {
        let candidates = [(); 4].map(|()| self.draw_address());
        let preferred = candidates.into_iter().find(|it| is_preferred(self, *it));
        preferred.unwrap_or(candidates[0])
    }

    fn draw_payer(&mut self, asset: u32) -> Hash {
        self.prefer_address(|this, address| this.state.get_balance(asset, address) > 0)
    }

    /// Prefers an existing asset.
    fn draw_asset(&mut self) -> u32 {
        if self.is_drawn(3) {
            return self.random.random();
        }
        let candidates = [(); 4].map(|()| self.choose_item(&ASSETS));
        let existing = candidates
            .into_iter()
            .find(|it| self.state.get_asset(*it).is_some());
        existing.unwrap_or(candidates[0])
    }

    /// Draws one of `share_count` amounts whose total must not exceed `limit`.
    fn draw_amount(&mut self, limit: u64, share_count: u64) -> u64 {
        let share = limit / share_count;
        match self.random.random_range(0..40 * share_count) {
            0 => 0,
            1 => u64::MAX,
            2 => 1 << 63,
            3..6 => share.saturating_add(1),
            6..10 => limit.max(1),
            _ if self.random.random() => self.random.random_range(1..=(share / 2).max(1)),
            _ => self.random.random_range(1..=(share / 2).clamp(1, 1000)),
        }
    }

    fn draw_min_fee(&mut self) -> u64 {
        match self.is_drawn(8) {
            true => self.choose_item(&[1 << 60, 1 << 63, u64::MAX]),
            false => self.choose_item(&[0, 1, 1, 2, 7]),
        }
    }

    fn draw_count(&mut self, max_count: u16) -> u16 {
        match self.is_drawn(4) {
            true => self.choose_item(&[0, max_count, max_count + 1]),
            false => self.choose_item(&[1, 1, 2, 2, 3, 4]),
        }
    }

    fn draw_body_fee(&mut self, draft: &Draft) -> u64 {
        let min_fee = self.state.get_config(draft.asset).min_fee;
        let required_fee = min_fee.wrapping_mul(draft.fee_factor);
        let can_be_exempt = matches!(draft.kind, 2..=20 | 24) && self.is_using_rules_2();
        let payer = draft.fee_payer.unwrap_or(draft.sender);
        match self.random.random_range(0..50) {
            0 => required_fee.saturating_sub(1),
            1 => self.state.get_balance(draft.asset, payer),
            2 => self.state.get_balance(draft.asset, payer).saturating_add(1),
            3 => self.choose_item(&[0, min_fee, u64::MAX]),
            4..9 => required_fee.saturating_add(3),
            9..30 if can_be_exempt => 0,
            _ => required_fee,
        }
    }

    /// Returns what the sender can spend after the minimum fee.
    fn get_spendable(&self, draft: &Draft) -> u64 {
        let min_fee = self.state.get_config(draft.asset).min_fee;
        let fee = min_fee.saturating_mul(draft.fee_factor);
        let balance = self.state.get_balance(draft.asset, draft.sender);
        balance.saturating_sub(draft.fee_payer.map_or(fee, |_| 0))
    }

    fn draw_transfer(&mut self, draft: &mut Draft) {
        let count = self.draw_count(256);
        draft.fee_factor = count.into();
        draft.payload.extend(count.to_le_bytes());
        for _ in 0..count {
            draft.payload.extend(self.draw_address());
            let amount = self.draw_amount(self.get_spendable(draft), count.into());
            draft.payload.extend(amount.to_le_bytes());
        }
    }

    fn draw_exchange(&mut self, draft: &mut Draft) {
        let count = self.draw_count(16);
        draft.fee_factor = count.into();
        draft.payload.push(count as u8);
        let (mut asset, mut payer, mut recipient) = (draft.asset, draft.sender, draft.sender);
        for _ in 0..count {
            if self.is_drawn(50) {
                asset = self.draw_asset();
            }
            payer = match self.random.random_range(0..20) {
                0 => draft.fee_payer.unwrap_or(payer),
                1 => self.context.fee_recipient,
                // A credit of an earlier leg must not fund this one.
                2..4 => recipient,
                4..10 => payer,
                _ => self.draw_payer(asset),
            };
            recipient = self.draw_address();
            let limit = match (payer, asset) == (draft.sender, draft.asset) {
                true => self.get_spendable(draft),
                false => self.state.get_balance(asset, payer),
            };
            let amount = self.draw_amount(limit, count.into());
            draft.payload.extend(
                [
                    &payer[..],
                    &recipient,
                    &asset.to_le_bytes(),
                    &amount.to_le_bytes(),
                ]
                .concat(),
            );
            draft.leg_payers.push(payer);
        }
    }

    fn draw_hold(&mut self, draft: &mut Draft) {
        let height = self.context.height;
        let hold = Hold {
            recipient: self.draw_address(),
            amount: self.draw_amount(self.get_spendable(draft), 1),
            expiry_height: self.choose_item(&[
                height - 1,
                height,
                height,
                height + 1,
                height + 3,
                u64::MAX,
            ]),
        };
        draft.payload = hold.encode();
    }

    /// Returns a hold with its asset and id. It prefers one that has not expired.
    fn choose_hold(&mut self) -> Option<((u32, HoldId), Hold)> {
        let min_height = self.choose_item(&[0, self.context.height]);
        let holds = self
            .state
            .get_holds()
            .iter()
            .map(|(key, hold)| (*key, *hold));
        let holds = holds.filter(|(_, hold)| hold.expiry_height >= min_height);
        holds.choose(&mut self.random)
    }

    /// Draws a capture or a void.
    fn draw_settlement(&mut self, draft: &mut Draft) {
        let (mut id, mut amount) = (
            HoldId {
                payer: draft.sender,
                lane: 0,
                nonce: 0,
            },
            1,
        );
        if let Some((key, hold)) = self.choose_hold() {
            let asset;
            ((asset, id), amount) = (key, hold.amount);
            let issuer = self.state.get_issuer(asset).unwrap_or_default();
            draft.sender = self.choose_item(&[
                hold.recipient,
                hold.recipient,
                hold.recipient,
                id.payer,
                issuer,
                draft.sender,
            ]);
            if self.is_drawn(95) {
                draft.asset = asset;
            }
        }
        match self.random.random_range(0..40) {
            0 => id.lane ^= 1,
            1 => id.nonce += 1,
            _ => {}
        }
        draft.payload = id.encode();
        if draft.kind == 23 {
            draft
                .payload
                .extend(self.draw_amount(amount, 1).to_le_bytes());
        }
    }

    /// Draws an operation of an issuer or of the authority.
    fn draw_administration(&mut self, draft: &mut Draft) {
        if draft.kind == 18 {
            draft.asset = self.choose_item(&ASSETS);
        }
        let (asset, authority) = (draft.asset, self.state.get_authority());
        let issuer = self.state.get_issuer(asset);
        let sender = match draft.kind {
            17 => self.choose_item(&[issuer, authority, None]),
            18.. => self.choose_item(&[authority, authority, authority, issuer, None]),
            _ if self.is_drawn(85) => issuer,
            _ => self.choose_item(&[authority, None]),
        };
        draft.sender = sender.unwrap_or(draft.sender);
        draft.payload = self.draw_administration_payload(draft);
    }

    fn draw_administration_payload(&mut self, draft: &mut Draft) -> Vec<u8> {
        let (asset, address) = (draft.asset, self.draw_address());
        let frozen_address = self.prefer_address(|this, it| this.state.is_frozen(asset, it));
        let join_fields =
            |address: Hash, number: u64| [&address[..], &number.to_le_bytes()].concat();
        match draft.kind {
            2 => {
                let supply = self.state.get_asset(asset).map_or(0, |it| it.supply);
                join_fields(address, self.draw_amount(u64::MAX - supply, 1))
            }
            3 => self
                .draw_amount(self.get_spendable(draft), 1)
                .to_le_bytes()
                .into(),
            4 => {
                let (address, flag) = match self.random.random_range(0..20) {
                    0..3 => (draft.sender, self.choose_item(&[0, 1, 2])),
                    3..5 => (address, 1),
                    5..7 => (self.choose_hold().map_or(address, |it| it.0.1.payer), 1),
                    _ => (frozen_address, 0),
                };
                [&address[..], &[flag]].concat()
            }
            16 => {
                let balance = self.state.get_balance(asset, frozen_address);
                join_fields(frozen_address, self.draw_amount(balance, 1))
            }
            17 => self.choose_item(&[address, frozen_address]).into(),
            18 => join_fields(address, self.draw_min_fee()),
            19 => self.draw_min_fee().to_le_bytes().into(),
            _ => {
                if self.is_drawn(70) {
                    draft.fee_payer = Some(address);
                }
                address.into()
            }
        }
    }

    fn draw_draft(&mut self) -> Draft {
        let kinds = if self.is_using_rules_2() {
            &KINDS[..]
        } else {
            &KINDS[..5]
        };
        let asset = self.draw_asset();
        let mut draft = Draft {
            kind: kinds
                .choose_weighted(&mut self.random, |it| it.1)
                .unwrap()
                .0,
            asset,
            sender: self.draw_payer(asset),
            fee_payer: self.is_drawn(25).then(|| self.draw_payer(asset)),
            payload: Vec::new(),
            fee_factor: 1,
            leg_payers: Vec::new(),
        };
        match draft.kind {
            0 => self.draw_transfer(&mut draft),
            1 => draft.payload.extend(self.draw_address()),
            21 => self.draw_exchange(&mut draft),
            22 => self.draw_hold(&mut draft),
            23 | 24 => self.draw_settlement(&mut draft),
            _ => self.draw_administration(&mut draft),
        }
        draft
    }

    /// Returns a body and its signers.
    pub(super) fn draw_body(&mut self) -> (Vec<u8>, Vec<Hash>) {
        let draft = self.draw_draft();
        let lane = if self.is_using_rules_2() {
            self.choose_item(&LANES)
        } else {
            0
        };
        let has_lane = lane > 0 || self.random.random_ratio(1, 200);
        let mut chain_id = self.state.get_config(0).chain_id;
        let mut nonce = self.state.get_nonce(draft.sender, lane);
        let height = self.context.height;
        let mut expiry_height = self.choose_item(&[height, height + 1, u64::MAX]);
        // Independent draws combine these defects, which tests the order of the checks.
        if self.is_drawn(2) {
            chain_id ^= 1;
        }
        if self.is_drawn(2) {
            expiry_height = height - 1;
        }
        if self.is_drawn(3) {
            let other_nonce = self.state.get_nonce(draft.sender, lane ^ 1);
            nonce = self.choose_item(&[nonce + 1, nonce.wrapping_sub(1), other_nonce]);
        }
        let flags = u8::from(draft.fee_payer.is_some()) | u8::from(has_lane) << 1;
        let mut body = vec![draft.kind, flags];
        body.extend([chain_id, draft.asset].map(u32::to_le_bytes).as_flattened());
        let fee = self.draw_body_fee(&draft);
        body.extend(
            [nonce, expiry_height, fee]
                .map(u64::to_le_bytes)
                .as_flattened(),
        );
        let mut signers = Vec::from_iter([draft.sender].into_iter().chain(draft.fee_payer));
        body.extend(signers.as_flattened());
        if has_lane {
            body.extend(lane.to_le_bytes());
        }
        let memo_length = self.choose_item(&[0, 0, 0, 0, 1, 30, u8::MAX]);
        body.push(memo_length);
        body.extend((0..memo_length).map(|_| self.random.random::<u8>()));
        body.extend(draft.payload);
        for payer in draft.leg_payers {
            if !signers.contains(&payer) {
                signers.push(payer);
            }
        }
        (body, signers)
    }
}
