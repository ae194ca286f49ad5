"""The issue of a replica that was only paused while a recovery gave up its blocks."""

import subprocess

import kiroa
from given_up_blocks import FLAGS, OLD_HEIGHT, RECOVERED_REPLICAS, give_up_blocks
from support import PROGRAM, Cluster, Vector

from expectation import check_goal, expect_known_issue


@expect_known_issue(is_deterministic=False)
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
    check_goal(block.header == header, "the feed has a given-up block")


@expect_known_issue(is_deterministic=False)
def test_resumed_replica_exports_no_given_up_block_while_its_peers_are_down(tmp_path, resources):
    vector = Vector("tiny")
    cluster = Cluster(tmp_path / "cluster", vector.genesis_path, FLAGS, resources)
    give_up_blocks(cluster, vector)
    for node in [*RECOVERED_REPLICAS, "shard-0"]:
        cluster.kill_node(node)
    command = [PROGRAM, "snapshot", "export", "--dir", cluster.directory]
    result = subprocess.run([*command, "--file", tmp_path / "state.snapshot"], check=False)
    check_goal(result.returncode != 0, "the export has given-up blocks")
