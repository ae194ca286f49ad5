//! The part of a transaction that the rules use, and its encoding as a compact record.
//!
//! A record is a byte of kind and flags, then `nonce`, `chain_id` and `fee` as varints, then the
//! fields of the action. Records travel only between nodes of one build.

use std::iter::{Once, once};

use kiroa_types::{append_varint, take_varint};

use crate::{
    Operation, Output, TransactionBody, administration::Administration, settlement::Settlement,
    transaction::take_array,
};

const KIND_MASK: u8 = 7;
const TRANSFER: u8 = 0;
const SINGLE_TRANSFER: u8 = 1;
const SWEEP: u8 = 2;
const ADMINISTRATION: u8 = 3;
const SETTLEMENT: u8 = 4;
/// A timestamp has no instruction.
pub(crate) const TIMESTAMP_RECORD: [u8; 1] = [KIND_MASK];
const IS_EXPIRED: u8 = 8;
const IS_VERIFIED: u8 = 16;
const HAS_FEE_PAYER: u8 = 32;
const HAS_DEFAULT_CONFIG: u8 = 64;
const IS_VERSION_2: u8 = 128;

/// An [`Operation`] without the addresses that only select slots.
pub(crate) enum Action<'a, Amounts> {
    Transfer { output_count: u16, amounts: Amounts },
    Sweep,
    Administer(Administration<'a>),
    Settle(Settlement<'a>),
}

/// The input of the rules, from a transaction or from its record.
pub(crate) struct Instruction<'a, Amounts> {
    pub(crate) chain_id: u32,
    pub(crate) nonce: u64,
    pub(crate) fee: u64,
    pub(crate) is_expired: bool,
    pub(crate) is_verified: bool,
    pub(crate) has_fee_payer: bool,
    /// Whether a slot has the config that applies if the asset has none.
    pub(crate) has_default_config: bool,
    pub(crate) is_version_2: bool,
    pub(crate) action: Action<'a, Amounts>,
}

/// Returns the instruction of `body` in the block at `height`.
#[inline(always)]
pub(crate) fn convert_body<'a>(
    ledger: crate::Ledger,
    body: &TransactionBody<'a>,
    height: u64,
    is_verified: bool,
) -> Instruction<'a, impl Iterator<Item = u64> + Clone + use<'a>> {
    Instruction {
        chain_id: body.chain_id,
        nonce: body.nonce,
        fee: body.fee,
        is_expired: height > body.expiry_height,
        is_verified,
        has_fee_payer: body.fee_payer.is_some(),
        has_default_config: ledger.needs_default_config(body),
        is_version_2: ledger.is_version_2(height),
        action: match body.operation {
            Operation::Transfer(outputs) => Action::Transfer {
                output_count: outputs.len() as u16,
                amounts: outputs.iter().map(Output::amount),
            },
            Operation::Sweep(_) => Action::Sweep,
            operation if !operation.is_administrative() => Action::Settle(Settlement {
                sender: body.sender,
                height,
                operation,
            }),
            operation => Action::Administer(Administration {
                sender: body.sender,
                fee_payer: body.fee_payer,
                operation,
            }),
        },
    }
}

impl<Amounts: Iterator<Item = u64>> Instruction<'_, Amounts> {
    /// Appends the record that [`decode_record`] reads.
    #[inline(always)]
    pub(crate) fn append_record(self, record: &mut Vec<u8>) {
        let kind = match self.action {
            Action::Transfer {
                output_count: 1, ..
            } => SINGLE_TRANSFER,
            Action::Transfer { .. } => TRANSFER,
            Action::Sweep => SWEEP,
            Action::Administer(_) => ADMINISTRATION,
            Action::Settle(_) => SETTLEMENT,
        };
        record.push(
            kind | (IS_EXPIRED * u8::from(self.is_expired))
                | (IS_VERIFIED * u8::from(self.is_verified))
                | (HAS_FEE_PAYER * u8::from(self.has_fee_payer))
                | (HAS_DEFAULT_CONFIG * u8::from(self.has_default_config))
                | (IS_VERSION_2 * u8::from(self.is_version_2)),
        );
        for field in [self.nonce, self.chain_id.into(), self.fee] {
            append_varint(record, field);
        }
        match self.action {
            Action::Transfer {
                output_count,
                amounts,
            } => {
                if kind == TRANSFER {
                    append_varint(record, output_count.into());
                }
                amounts.for_each(|amount| append_varint(record, amount));
            }
            Action::Sweep => {}
            Action::Settle(Settlement {
                sender,
                height,
                operation,
            }) => {
                record.extend_from_slice(sender);
                append_varint(record, height);
                record.push(operation.get_kind());
                operation.append_payload(record);
            }
            Action::Administer(Administration {
                sender,
                fee_payer,
                operation,
            }) => {
                record.extend_from_slice(sender);
                record.extend(fee_payer.into_iter().flatten());
                record.push(operation.get_kind());
                operation.append_payload(record);
            }
        }
    }
}

/// The amounts at the end of a transfer's record.
#[derive(Clone)]
struct RecordAmounts<'a>(&'a [u8]);

impl Iterator for RecordAmounts<'_> {
    type Item = u64;

    #[inline(always)]
    fn next(&mut self) -> Option<u64> {
        take_varint(&mut self.0)
    }
}

/// Removes the fields that precede the action from `rest`, and calls `take_action` for the others.
#[inline(always)]
fn take_instruction<'a, Amounts>(
    rest: &mut &'a [u8],
    take_action: impl FnOnce(u8, &mut &'a [u8]) -> Option<Action<'a, Amounts>>,
) -> Option<Instruction<'a, Amounts>> {
    let flags = *rest.split_off_first()?;
    Some(Instruction {
        nonce: take_varint(rest)?,
        chain_id: take_varint(rest)?.try_into().ok()?,
        fee: take_varint(rest)?,
        is_expired: flags & IS_EXPIRED != 0,
        is_verified: flags & IS_VERIFIED != 0,
        has_fee_payer: flags & HAS_FEE_PAYER != 0,
        has_default_config: flags & HAS_DEFAULT_CONFIG != 0,
        is_version_2: flags & IS_VERSION_2 != 0,
        action: take_action(flags, rest)?,
    })
}

/// Returns the instruction in `record` if that is a transfer with one output and one config.
#[inline(always)]
pub(crate) fn decode_single_transfer(mut record: &[u8]) -> Option<Instruction<'_, Once<u64>>> {
    take_instruction(
        &mut record,
        #[inline(always)]
        |flags, rest| {
            let amount = take_varint(rest)
                .filter(|_| flags & (KIND_MASK | HAS_DEFAULT_CONFIG) == SINGLE_TRANSFER)?;
            Some(Action::Transfer {
                output_count: 1,
                amounts: once(amount),
            })
        },
    )
}

/// Returns the instruction in `record`, or `None` if a field is missing or out of range.
#[inline(always)]
pub(crate) fn decode_record(
    mut record: &[u8],
) -> Option<Instruction<'_, impl Iterator<Item = u64> + Clone>> {
    take_instruction(&mut record, |flags, rest| {
        let kind = flags & KIND_MASK;
        Some(match kind {
            TRANSFER | SINGLE_TRANSFER => Action::Transfer {
                output_count: match kind {
                    TRANSFER => take_varint(rest)?.try_into().ok()?,
                    _ => 1,
                },
                amounts: RecordAmounts(rest),
            },
            SWEEP => Action::Sweep,
            SETTLEMENT => Action::Settle(Settlement {
                sender: take_array(rest)?,
                height: take_varint(rest)?,
                operation: Operation::take_payload(*rest.split_off_first()?, rest)?,
            }),
            ADMINISTRATION => Action::Administer(Administration {
                sender: take_array(rest)?,
                fee_payer: match flags & HAS_FEE_PAYER {
                    0 => None,
                    _ => Some(take_array(rest)?),
                },
                operation: Operation::take_payload(*rest.split_off_first()?, rest)?,
            }),
            _ => return None,
        })
    })
}
