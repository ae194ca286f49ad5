"""The issues in which an old copy of a replica's disk leads to the loss of acknowledged blocks."""

import shutil
import subprocess
import time

import kiroa
import pytest
from support import PROGRAM, Cluster, Vector, wait_until

from expectation import KnownIssueError, expect_known_issue

RESTORED, LAGGING, MISSING = "state-0-0", "state-0-1", "state-0-2"
STATELESS_NODES = ["coordinator-0", "shard-0"]
OLD_HEIGHT, ACKNOWLEDGED_HEIGHT = 3, 8
ELECTION_SECONDS = 15
FLAGS = "--shards 1 --partitions 1 --replicas 3 --coordinators 1"


@pytest.fixture
def vector():
    return Vector("tiny")


@pytest.fixture
def cluster(tmp_path, vector, resources):
    cluster = Cluster(tmp_path / "cluster", vector.genesis_path, FLAGS, resources)
    cluster.start_all_nodes()
    return cluster


def get_data_directory(cluster, node):
    return cluster.directory / "data" / node


def wait_for_standing(client, node, standing):
    wait_until(
        f"{node} is {standing}", lambda: client.get_status().replica_standings[node] == standing
    )


def restore_copy(cluster, copy):
    shutil.rmtree(get_data_directory(cluster, RESTORED))
    copy.rename(get_data_directory(cluster, RESTORED))


def assert_no_rival_commits(cluster):
    """Submits another block at an acknowledged height, from a client that has no stored height."""
    rival = kiroa.Block(OLD_HEIGHT + 1, bytes(32), [])
    try:
        cluster.open_client(ELECTION_SECONDS).submit_block(rival)
    except kiroa.KiroaError:
        return
    raise KnownIssueError(f"a rival replaced the acknowledged block at height {OLD_HEIGHT + 1}")


@pytest.mark.parametrize("procedure", ["empty-replica", "recover"])
@expect_known_issue(is_deterministic=False)
def test_old_disk_replaces_no_block_after_every_node_restarts(cluster, vector, tmp_path, procedure):
    client = cluster.open_client()
    list(client.submit_blocks(vector.blocks[:OLD_HEIGHT]))
    cluster.kill_node(RESTORED)
    copy = shutil.copytree(get_data_directory(cluster, RESTORED), tmp_path / "copy")
    wait_for_standing(client, RESTORED, "unreachable")
    cluster.start_node(RESTORED)
    wait_for_standing(client, RESTORED, "voting")
    cluster.kill_node(LAGGING)
    list(client.submit_blocks(vector.blocks[OLD_HEIGHT:ACKNOWLEDGED_HEIGHT]))
    for node in cluster.nodes:
        cluster.kill_node(node)
    restore_copy(cluster, copy)
    for node in [*STATELESS_NODES, RESTORED, LAGGING]:
        cluster.start_node(node)
    if procedure == "recover":
        time.sleep(3)
        # A refusal would be correct.
        subprocess.run([PROGRAM, "recover", "--yes", "--dir", cluster.directory], check=False)
    else:
        shutil.rmtree(get_data_directory(cluster, MISSING))
        cluster.start_node(MISSING)
    assert_no_rival_commits(cluster)
