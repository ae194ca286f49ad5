//! When a client reports its leader as lost.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use kiroa_client::{Client, ClientOptions};
use kiroa_protocol::get_epoch_owner;
use kiroa_types::NodeId;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::block_in_place,
};

use crate::{
    fixture::{Fixture, wait_until},
    proxy::create_proxied_bundle,
};

struct ProxyState {
    /// By port. A connection of an earlier generation closes instead of forwarding a request.
    generations: BTreeMap<u16, AtomicUsize>,
    forwarded_chunk_count: AtomicUsize,
}

async fn forward_bytes(state: Arc<ProxyState>, mut inbound: TcpStream, mut outbound: TcpStream) {
    let generation = &state.generations[&outbound.peer_addr().unwrap().port()];
    let initial_generation = generation.load(SeqCst);
    let ((mut client_reader, mut client_writer), (mut node_reader, mut node_writer)) =
        (inbound.split(), outbound.split());
    let forward_requests = async {
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = client_reader.read(&mut buffer).await?
            && generation.load(SeqCst) == initial_generation
        {
            node_writer.write_all(&buffer[..length]).await?;
            state.forwarded_chunk_count.fetch_add(1, SeqCst);
        }
        io::Result::Ok(())
    };
    tokio::select! {
        _ = forward_requests => {}
        _ = io::copy(&mut node_reader, &mut client_writer) => {}
    }
}

/// The revocation of a node's previous key closes its connections in the same way.
#[tokio::test(flavor = "multi_thread")]
async fn closed_connection_does_not_depose_the_leader() {
    const ROUND_COUNT: usize = 12;
    let fixture = Fixture::start("tiny", "--shards 1 --partitions 1 --coordinators 2");
    let nodes = [0, 1].map(NodeId::Coordinator);
    let get_port = |node| fixture.cluster.config.nodes[&node].port;
    let state = Arc::new(ProxyState {
        generations: nodes.map(|it| (get_port(it), 0.into())).into(),
        forwarded_chunk_count: 0.into(),
    });
    let bundle = create_proxied_bundle(&fixture, &nodes, {
        let state = state.clone();
        move |inbound, outbound| forward_bytes(state.clone(), inbound, outbound)
    });
    let client = Client::open(bundle, ClientOptions::default()).unwrap();
    let block = fixture.vector.blocks[0].clone();
    client.commit_block(block).await.unwrap();
    tokio::spawn(async move { while client.wait_for_result(2).await.is_err() {} });
    let wait_for_polls = || {
        let expected_count = state.forwarded_chunk_count.load(SeqCst) + 40;
        wait_until("the client polls", || {
            state.forwarded_chunk_count.load(SeqCst) >= expected_count
        });
        fixture.get_status()["epoch"].as_u64().unwrap()
    };
    let mut epochs = Vec::from_iter((0..ROUND_COUNT).map(|_| {
        let epoch = block_in_place(wait_for_polls);
        state.generations[&get_port(get_epoch_owner(epoch))].fetch_add(1, SeqCst);
        epoch
    }));
    epochs.dedup();
    // A stall of the host can cause an election too.
    assert!(epochs.len() <= ROUND_COUNT / 3, "{epochs:?}");
}
