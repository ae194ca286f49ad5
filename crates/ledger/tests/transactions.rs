//! Building, parsing and verifying transactions. The reference's tests cover execution.

use kiroa_ledger::{Ledger, Operation, Output, SigningKey, Transaction, TransactionBody};
use kiroa_types::{AccessMode, AccessSets, BlockContext, Runtime};

fn create_body<'a>(keys: &[&'a SigningKey], operation: Operation<'a>) -> TransactionBody<'a> {
    TransactionBody {
        chain_id: 1,
        lane: 0,
        asset: 2,
        nonce: 3,
        expiry_height: 4,
        fee: 5,
        sender: keys[0].address(),
        fee_payer: keys.get(1).map(|key| key.address()),
        memo: b"memo",
        operation,
    }
}

#[test]
fn signed_transactions_round_trip_and_no_mutation_verifies() {
    let [sender, payer] = [[1; 32], [2; 32]].map(SigningKey::from_seed);
    let outputs = [Output::new([3; 32], 1), Output::new([4; 32], u64::MAX)];
    let operations = [
        Operation::Transfer(&outputs),
        Operation::Sweep(&[5; 32]),
        Operation::Mint(&outputs[0]),
        Operation::Burn(6),
        Operation::SetFrozen(&[7; 32], true),
    ];
    for operation in operations {
        for keys in [&[&sender][..], &[&sender, &payer]] {
            let body = create_body(keys, operation);
            let bytes = body.sign(keys);
            assert_eq!(Transaction::parse(&bytes).unwrap().body, body);
            assert!((0..bytes.len()).all(|length| Transaction::parse(&bytes[..length]).is_none()));
            assert_eq!(Transaction::parse(&[&bytes[..], &[0]].concat()), None);
            let mut variants = vec![bytes.clone(); bytes.len() + 1];
            (0..bytes.len()).for_each(|index| variants[index][index] ^= 1);
            let verdicts =
                Ledger.verify_transactions(&variants.iter().map(Vec::as_slice).collect::<Vec<_>>());
            assert_eq!(
                verdicts.iter().position(|is_valid| *is_valid),
                Some(bytes.len())
            );
        }
    }
}

#[test]
fn transfer_has_1_to_256_outputs_and_only_credits_them() {
    let sender = SigningKey::from_seed([1; 32]);
    let context = BlockContext {
        height: 1,
        fee_recipient: [9; 32],
    };
    for (output_count, expected_credit_count) in [(0, 0), (1, 2), (256, 257), (257, 0)] {
        let outputs = vec![Output::new([3; 32], 1); output_count];
        let mut sets = AccessSets::default();
        Ledger.declare_accesses(
            &context,
            &[&create_body(&[&sender], Operation::Transfer(&outputs)).sign(&[&sender])],
            &mut sets,
        );
        assert_eq!(sets.ends.len(), 1);
        assert_eq!(
            sets.accesses
                .iter()
                .filter(|access| access.mode == AccessMode::Credit)
                .count(),
            expected_credit_count
        );
    }
}
