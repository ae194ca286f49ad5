//! A transaction before its admission, and what the cluster says about it.

use bytes::Bytes;
use foldhash::HashSet;
use kiroa_ledger::{ChainConfig, Charge, Envelope, MAX_LEGS, RecordId, Restriction, Validity};
use kiroa_types::{Hash, Key, Value};

/// A well-formed transaction.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub(crate) bytes: Bytes,
    pub(crate) id: Hash,
    pub(crate) validity: Validity,
    pub(crate) charge: Charge,
}

impl Candidate {
    /// Returns `None` if `bytes` are malformed. It copies them, because a slice of a request would
    /// keep the whole request in memory.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let envelope = Envelope::parse(bytes)?;
        Some(Self {
            bytes: Bytes::copy_from_slice(bytes),
            id: envelope.compute_id(),
            validity: envelope.derive_validity(),
            charge: envelope.derive_charge(),
        })
    }

    /// Returns the encoded transaction.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns `transaction_id`.
    pub fn id(&self) -> &Hash {
        &self.id
    }

    /// Lists the records that [`Self::read_funds`] needs.
    pub fn list_funds_keys(&self) -> Vec<Key> {
        let mut keys = Vec::new();
        self.read_funds(|key| {
            keys.push(key);
            Value::ABSENT
        });
        keys
    }

    /// Decodes the records that `read_value` returns, which must be of one version.
    pub fn read_funds(&self, mut read_value: impl FnMut(Key) -> Value) -> Funds {
        let (envelope, payer) = (self.get_envelope(), &self.charge.payer);
        let is_permitted = envelope.is_permitted(&mut read_value);
        let mut read_record = |record: RecordId<'_>| read_value(record.derive_key());
        let balance = read_record(RecordId::Balance(payer.asset, &payer.address));
        let balance = balance.to_counter().unwrap_or(0);
        let (mut debited_balances, mut is_debit_frozen) = ([balance; MAX_LEGS], false);
        for (index, (id, _)) in envelope.list_debits().iter().enumerate() {
            if id != payer {
                let value = read_record(RecordId::Balance(id.asset, &id.address));
                debited_balances[index] = value.to_counter().unwrap_or(0);
                is_debit_frozen |=
                    !read_record(RecordId::Frozen(id.asset, &id.address)).is_absent();
            }
        }
        let [own_config, default_config] =
            [RecordId::AssetConfig(payer.asset), RecordId::Config].map(&mut read_record);
        let config = ChainConfig::resolve(own_config.as_bytes(), default_config.as_bytes());
        let flags = (envelope.iter_freezable())
            .map(|account| read_record(RecordId::Frozen(account.asset, &account.address)));
        Funds {
            balance,
            debited_balances,
            is_debit_frozen,
            is_frozen: flags.filter(|flag| !flag.is_absent()).count() > 0,
            min_fee: config.map_or(0, |config| config.min_fee),
            is_permitted,
        }
    }

    pub(crate) fn get_envelope(&self) -> Envelope<'_> {
        Envelope::parse(&self.bytes).expect("a candidate is well-formed")
    }

    /// Returns whether one of `restrictions` can change whether the transaction uses its nonce.
    pub(crate) fn is_restricted(
        &self,
        is_permitted: bool,
        restrictions: &HashSet<Restriction>,
    ) -> bool {
        let is_imposed = |restriction| restrictions.contains(&restriction);
        !restrictions.is_empty()
            && (self.get_envelope()).is_restricted(self.is_exempt(is_permitted), is_imposed)
    }

    pub(crate) fn is_exempt(&self, is_permitted: bool) -> bool {
        is_permitted && self.charge.fee == 0
    }
}

/// The result of [`Candidate::read_funds`].
#[derive(Clone, Copy, Debug)]
pub struct Funds {
    /// The payer's balance.
    pub balance: u64,
    /// Starts with the balance of each account in [`Envelope::list_debits`].
    pub debited_balances: [u64; MAX_LEGS],
    /// Whether one of those accounts, other than the payer's, is frozen.
    pub is_debit_frozen: bool,
    /// Whether the sender or the payer is frozen.
    pub is_frozen: bool,
    /// The minimum fee of the transaction's asset.
    pub min_fee: u64,
    /// See [`Envelope::is_permitted`].
    pub is_permitted: bool,
}

/// What the cluster says about a transaction, at a version that the pool had.
#[derive(Clone, Copy, Debug)]
pub struct Evidence {
    /// The height of that version.
    pub height: u64,
    /// The status of an independent check.
    pub status: u8,
    /// The expected nonce of that check.
    pub expected_nonce: u64,
    /// Needed only after [`Admission::NeedsFunds`](crate::Admission::NeedsFunds).
    pub funds: Option<Funds>,
}
