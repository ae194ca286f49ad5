"""The issue of a replica that was only paused while a recovery gave up its blocks."""

import kiroa
from given_up_blocks import FLAGS, OLD_HEIGHT, RECOVERED_REPLICAS, give_up_blocks
from support import Cluster, Vector


def test_resumed_replica_feeds_no_given_up_block_while_its_peers_are_down(tmp_path, resources):
    vector = Vector("tiny")
    cluster = Cluster(tmp_path / "cluster", vector.genesis_path, FLAGS, resources)
    header = give_up_blocks(cluster, vector)
    for node in RECOVERED_REPLICAS:
        cluster.kill_node(node)
    try:
        block = next(cluster.open_client(5).stream_changes(OLD_HEIGHT + 1))
    except kiroa.KiroaError:
        return
    assert block.header == header, "the feed has a given-up block"
