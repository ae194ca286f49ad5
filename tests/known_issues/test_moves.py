"""The issues in which a copy of a moved sole replica's directory loses blocks."""

import shutil
import subprocess

import kiroa
import pytest
from support import Cluster, Vector, run_command

from expectation import check_goal, expect_known_issue

REPLICA = "state-0-0"
VECTOR = Vector("tiny")
ELECTION_SECONDS = 15


def move_replica(cluster, host):
    run_command("cluster", "--dir", cluster.directory, "move", REPLICA, "--host", host)


def kill_all_nodes(cluster):
    for node in cluster.nodes:
        cluster.kill_node(node)


def assert_start_loses_no_block(cluster, acknowledged_height):
    for node in cluster.nodes:
        cluster.start_node(node)
    try:
        height = cluster.open_client(ELECTION_SECONDS).wait_until_ready().committed.height
    except kiroa.KiroaError:
        return
    check_goal(height == acknowledged_height, f"the cluster is ready at height {height}")


@pytest.fixture
def cluster(tmp_path, resources):
    """A stopped cluster at height 2 after a move, with a copy in `tmp_path / "origin"`."""
    flags = "--shards 1 --partitions 1 --replicas 1 --coordinators 1"
    cluster = Cluster(tmp_path / "cluster", VECTOR.genesis_path, flags, resources)
    cluster.start_all_nodes()
    list(cluster.open_client().submit_blocks(VECTOR.blocks[:2]))
    kill_all_nodes(cluster)
    move_replica(cluster, "127.0.0.2")
    shutil.copytree(cluster.directory, tmp_path / "origin")
    return cluster


@expect_known_issue(is_deterministic=True)
def test_repeated_copy_that_deletes_other_files_loses_no_block(cluster, tmp_path):
    cluster.start_all_nodes()
    list(cluster.open_client().submit_blocks(VECTOR.blocks[2:4]))
    kill_all_nodes(cluster)
    original = tmp_path / "origin" / "data" / REPLICA
    flags = ["-a", "--checksum", "--delete"]
    subprocess.run(["rsync", *flags, original, cluster.directory / "data"], check=True)
    assert_start_loses_no_block(cluster, 4)


@expect_known_issue(is_deterministic=True)
def test_abandoned_copy_acknowledges_nothing_to_a_client_without_the_move(cluster, tmp_path):
    target, cluster.directory = cluster.directory, tmp_path / "origin"
    move_replica(cluster, "127.0.0.1")
    (cluster.directory / "data" / REPLICA / "move_count").write_text("2\n")
    origin, cluster.directory = cluster.directory, target
    cluster.start_all_nodes()
    list(cluster.open_client().submit_blocks(VECTOR.blocks[2:4]))
    kill_all_nodes(cluster)
    cluster.directory = origin
    assert_start_loses_no_block(cluster, 4)
