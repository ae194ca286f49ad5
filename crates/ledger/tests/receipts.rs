//! Commitments and receipt proofs.

use kiroa_ledger::{
    Operation, ReceiptProof, ReceiptTree, Status, TransactionBody, encode_timestamp,
};
use kiroa_types::{Block, BlockContext, Hash, encode_batch, limits::MAX_BLOCK_TRANSACTIONS};

const HEADER_HASH: Hash = Hash([7; 32]);

fn encode_body(nonce: u64) -> Vec<u8> {
    let body = TransactionBody {
        chain_id: 1,
        asset: 0,
        lane: 0,
        nonce,
        expiry_height: 9,
        fee: 1,
        sender: &[1; 32],
        fee_payer: None,
        memo: &[],
        operation: Operation::SetMinFee(1),
    };
    body.encode()
}

/// Builds the tree of a timestamp of 1234 and further transactions, whose nonce is their index.
fn build_tree(statuses: &[u8]) -> ReceiptTree {
    let encode_transaction = |index| match index {
        0 => encode_timestamp(1234).to_vec(),
        _ => [encode_body(index), vec![0; 64]].concat(),
    };
    let transactions = Vec::from_iter((0..statuses.len() as u64).map(encode_transaction));
    let context = BlockContext {
        height: 5,
        fee_recipient: [0; 32],
    };
    let block = Block::from_batches(context, &[encode_batch(&transactions)]).unwrap();
    ReceiptTree::new(&block, statuses, HEADER_HASH)
}

/// The recursive form of the tree in docs/ledger.md.
fn compute_root(leaves: &[Hash]) -> Hash {
    if leaves.len() < 2 {
        return leaves.first().copied().unwrap_or(Hash::ZERO);
    }
    let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
    Hash::digest_parts(&[&compute_root(left).0, &compute_root(right).0])
}

#[test]
fn exactly_the_transactions_that_used_their_nonce_have_proofs_of_the_specified_commitment() {
    for count in 0..40u32 {
        let statuses = Vec::from_iter((0..count).map(|index| [0, 9, 5, 0, 6][index as usize % 5]));
        let find_id = |index: u32| {
            let has_id = index > 0 && Status::is_nonce_used(statuses[index as usize]);
            has_id.then(|| Hash::digest(&encode_body(index.into())))
        };
        let hash_leaf = |index| {
            Hash::digest_parts(&[
                &find_id(index).unwrap_or(Hash::ZERO).0,
                &[statuses[index as usize]],
            ])
        };
        let (root, timestamp_ms) = (
            compute_root(&Vec::from_iter((0..count).map(hash_leaf))),
            1234 * u64::from(count > 0),
        );
        let expected = Hash::digest_parts(&[
            b"kiroa/commitment/v1",
            &HEADER_HASH.0,
            &5u64.to_le_bytes(),
            &timestamp_ms.to_le_bytes(),
            &count.to_le_bytes(),
            &root.0,
        ]);
        let tree = build_tree(&statuses);
        assert_eq!(
            (tree.compute_commitment(), tree.create_proof(count)),
            (expected, None)
        );
        for index in 0..count {
            let verify_proof = |proof: ReceiptProof| {
                ReceiptProof::parse(&proof.encode())
                    .unwrap()
                    .verify(&expected)
                    .unwrap()
            };
            let proven = tree.create_proof(index).map(verify_proof);
            let status = statuses[index as usize];
            assert_eq!(
                proven.map(|it| (it.id, it.status)),
                find_id(index).map(|id| (id, status))
            );
        }
    }
}

#[test]
fn no_changed_or_truncated_proof_verifies() {
    let tree = build_tree(&[0; 13]);
    let is_verified = |bytes: &[u8]| {
        ReceiptProof::parse(bytes)
            .and_then(|it| it.verify(&tree.compute_commitment()))
            .is_ok()
    };
    for index in [1, 8, 12] {
        let bytes = tree.create_proof(index).unwrap().encode();
        assert!(is_verified(&bytes) && !is_verified(&[&bytes[..], &[0; 32]].concat()));
        for bit in 0..bytes.len() * 8 {
            let mut changed = bytes.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(!is_verified(&changed) && !is_verified(&bytes[..bit / 8]));
        }
    }
}

#[test]
fn proof_in_the_largest_block_has_698_bytes() {
    // The most transactions that a block may have would exceed its size limit, but give this depth.
    let tree = build_tree(&vec![0; MAX_BLOCK_TRANSACTIONS.next_power_of_two() / 2 + 1]);
    assert_eq!(tree.create_proof(1).unwrap().encode().len(), 698);
}

#[test]
fn block_of_rules_1_has_no_timestamp() {
    assert_eq!(
        build_tree(&[Status::Malformed as u8, 0])
            .summary()
            .timestamp_ms,
        0
    );
}
