//! The cases that honest, connected validators rarely reach, on one cluster within this process.

use commonware_consensus::{
    marshal::ancestry,
    types::{Round, View},
};
use commonware_cryptography::Signer;
use kiroa_client::ClientOptions;
use kiroa_config::{Cluster, PortReservation};
use kiroa_ledger::Ledger;
use kiroa_mempool::MempoolOptions;
use kiroa_node::{Node, NodeOptions};
use tempfile::TempDir;

use super::*;
use crate::{
    network::{create_clusters, derive_private_key, get_validator_directory},
    payments::build_genesis,
};

struct Fixture {
    executor: Executor,
    /// Oldest first, from genesis.
    chain: Vec<ConsensusBlock>,
    _resources: (Vec<Node>, Vec<PortReservation>, TempDir),
}

fn create_context() -> ((), Context<Digest, PublicKey>) {
    let context = Context {
        round: Round::zero(),
        leader: derive_private_key(0).public_key(),
        parent: (View::zero(), Digest([0; 32])),
    };
    ((), context)
}

fn build_ancestry(chain: &[ConsensusBlock]) -> impl Ancestry<ConsensusBlock> + use<> {
    let blocks = chain
        .iter()
        .rev()
        .cloned()
        .map(ConsensusBlock::into_digested);
    ancestry::from_iter(blocks.collect::<Vec<_>>())
}

fn build_block(payments: &PaymentSource, height: u64, proposer: u16) -> Block {
    let context = BlockContext {
        height,
        fee_recipient: payments.get_address(proposer.into()),
    };
    let batch = kiroa_types::encode_batch(&payments.sign_payments(height - 1));
    Block::from_batches(context, &[batch]).unwrap()
}

impl Fixture {
    async fn start() -> Self {
        let directory = TempDir::new().unwrap();
        let ports = create_clusters(directory.path()).unwrap();
        let cluster = Cluster::open(get_validator_directory(directory.path(), 0)).unwrap();
        let start_node = |node| {
            let genesis = Arc::new(build_genesis().unwrap());
            Node::start(
                &cluster,
                node,
                Arc::new(Ledger),
                Some(genesis),
                NodeOptions::default(),
            )
            .unwrap()
        };
        let nodes = cluster
            .config
            .topology
            .list_nodes()
            .map(start_node)
            .collect();
        let client = Client::open(&cluster.directory, ClientOptions::default()).unwrap();
        client.wait_until_ready().await.unwrap();
        let (version, payments) = (cluster.config.base.version, PaymentSource::new());
        let mempool = MempoolService::new(client.clone(), version, MempoolOptions::default());
        for nonce in 0..3 {
            mempool
                .admit_transactions(&payments.sign_payments(nonce))
                .await
                .unwrap();
        }
        Self {
            executor: Executor {
                index: 0,
                client,
                payments: Arc::new(payments),
                mempool,
            },
            chain: vec![ConsensusBlock::from_genesis(cluster.config.base)],
            _resources: (nodes, ports, directory),
        }
    }

    /// Appends proposals until `payload_count` more have a payload.
    async fn extend_chain(&mut self, payload_count: usize) {
        let mut count = 0;
        while count < payload_count {
            count += usize::from(self.propose_block().await.payload.is_some());
        }
    }

    async fn propose_block(&mut self) -> ConsensusBlock {
        let proposal = self
            .executor
            .propose(create_context(), build_ancestry(&self.chain), ());
        let block = proposal.await.unwrap().inner().clone();
        self.chain.push(block.clone());
        block
    }

    async fn verify_last_block(&mut self) -> bool {
        self.executor
            .verify(create_context(), build_ancestry(&self.chain))
            .await
    }
}

#[tokio::test]
async fn proposal_with_a_wrong_root_or_height_is_invalid() {
    let mut fixture = Fixture::start().await;
    fixture.extend_chain(2).await;
    assert!(fixture.verify_last_block().await);
    let valid = fixture.chain.pop().unwrap();
    let mut invalid = [valid.clone(), valid.clone(), valid];
    invalid[0].header.state_root = Hash::ZERO;
    invalid[1].payload = None;
    invalid[2].payload = Some(build_block(&fixture.executor.payments, 3, 0));
    for block in invalid {
        fixture.chain.push(block);
        assert!(!fixture.verify_last_block().await);
        fixture.chain.pop();
    }
}

#[tokio::test]
async fn verification_restores_ancestors_that_rivals_displaced() {
    let mut fixture = Fixture::start().await;
    fixture.extend_chain(3).await;
    let Executor {
        client, payments, ..
    } = fixture.executor.clone();
    client.abandon_proposals(0).await.unwrap();
    for proposer in 1..=MAX_PROPOSALS as u16 {
        let rival = build_block(&payments, 1, proposer);
        client.speculate_block(rival, None).await.unwrap();
    }
    assert!(fixture.verify_last_block().await);
    assert_eq!(client.abandon_proposals(0).await.unwrap(), 3);
}

#[tokio::test]
async fn chain_at_the_proposal_limit_continues_without_a_payload_until_it_is_final() {
    let mut fixture = Fixture::start().await;
    fixture.extend_chain(MAX_PROPOSALS).await;
    assert_eq!(fixture.propose_block().await.payload, None);
    assert!(fixture.verify_last_block().await);
    for block in &fixture.chain {
        if let Some(payload) = block.payload.clone() {
            let finalization = fixture
                .executor
                .client
                .finalize_block(block.header.version, payload.clone());
            let result = finalization.await.unwrap().result;
            assert_eq!(result.header, block.header);
            fixture.executor.mempool.handle_commit(&payload, &result);
        }
    }
    fixture.extend_chain(1).await;
    assert!(fixture.verify_last_block().await);
}

#[tokio::test]
async fn chained_proposals_take_each_payment_from_the_mempool_once() {
    let mut fixture = Fixture::start().await;
    fixture.extend_chain(4).await;
    let payloads = fixture.chain.iter().filter_map(|it| it.payload.as_ref());
    let expected = (0..3).flat_map(|nonce| fixture.executor.payments.sign_payments(nonce));
    assert!(payloads.flat_map(Block::iter_transactions).eq(expected));
}
