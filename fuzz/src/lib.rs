//! The properties that the fuzz targets check. Each function returns whether the input was accepted.

#[path = "../../crates/simulator/tests/suite/decoder_checks.rs"]
mod decoder_checks;
#[path = "../../crates/ledger/tests/signatures/differential.rs"]
mod differential;
#[path = "../../crates/trie/tests/store/segment_check.rs"]
mod segment_check;
mod storage;

use bytes::Bytes;
pub use decoder_checks::{check_block, check_genesis, check_packed_lists, check_transaction};
pub use differential::check_signatures;
use kiroa_ledger::{Envelope, ReceiptProof, Transaction};
use kiroa_planner::{ChainPlanner, Program, plan_block};
use kiroa_protocol::Frame;
pub use segment_check::check_segment;
pub use storage::{check_data_directory, check_write_set};

/// A decoded frame survives encoding.
pub fn check_frame(bytes: &[u8]) -> bool {
    let check_copy =
        |frame: &Frame| assert_eq!(Frame::decode(&frame.encode(Vec::new())).unwrap(), *frame);
    Frame::decode(bytes).inspect(check_copy).is_ok()
}

/// The input is `max_hops` and the slice count, then one summary that every slice shares, so that
/// all slices conflict.
pub fn check_summary(bytes: &[u8]) -> bool {
    let [max_hops, slice_count, summary @ ..] = bytes else {
        return false;
    };
    let summaries = vec![Bytes::copy_from_slice(summary); usize::from(slice_count % 4) + 1];
    let check_plan = |plan: &kiroa_planner::Plan| assert_eq!(plan.programs.len(), summaries.len());
    let mut planner = ChainPlanner::new();
    let chain_plan =
        (planner.push_block(1, 0, &summaries)).map(|()| planner.plan_blocks(1).remove(0));
    let plan = chain_plan.or_else(|_| plan_block(&summaries, *max_hops));
    plan.inspect(check_plan).is_ok()
}

/// The input is the slice index, the slice count and the transaction count, then the program.
pub fn check_program(bytes: &[u8]) -> bool {
    let [slice, slice_count, transaction_count, program @ ..] = bytes else {
        return false;
    };
    slice < slice_count
        && Program::parse(
            program,
            *slice,
            (*slice_count).into(),
            (*transaction_count).into(),
        )
        .is_ok()
}

/// The input is the body of a gateway's `POST /v1/transactions`, or else one transaction. No part
/// of a well-formed transaction may get its id rejected.
pub fn check_submission(bytes: &[u8]) -> bool {
    let parsed = kiroa_gateway::parse_submission(bytes);
    let is_accepted = parsed.is_ok();
    for bytes in parsed.unwrap_or_else(|_| vec![Bytes::copy_from_slice(bytes)]) {
        let Some(envelope) = Envelope::parse(&bytes) else {
            Envelope::identify_malformed(&bytes);
            continue;
        };
        let body_bytes = Transaction::parse(&bytes).unwrap().body_bytes;
        let expected = (envelope.compute_id(), false);
        assert_eq!(Envelope::identify_malformed(body_bytes), expected);
        assert!(envelope.derive_charge().fee_units > 0);
    }
    is_accepted
}

/// A proof has one encoding, and leads to no commitment that was chosen before it.
pub fn check_receipt_proof(bytes: &[u8]) -> bool {
    let check_proof = |proof: &ReceiptProof| {
        assert_eq!(proof.encode(), bytes);
        assert!(proof.verify(&kiroa_types::Hash::ZERO).is_err());
    };
    ReceiptProof::parse(bytes).inspect(check_proof).is_ok()
}
