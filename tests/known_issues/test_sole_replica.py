"""The issues in which a sole replica starts from less than its state."""

import shutil

import kiroa
import pytest
from support import Cluster, Vector

from expectation import check_goal, expect_known_issue

REPLICA = "state-0-0"
ACKNOWLEDGED_HEIGHT = 8
ELECTION_SECONDS = 15


@pytest.fixture
def cluster(tmp_path, resources):
    """A cluster at `ACKNOWLEDGED_HEIGHT`.

    `tmp_path` has the replica's first files in `unused`, and those at height 0 in `earlier`.
    """
    vector = Vector("tiny")
    flags = "--shards 1 --partitions 1 --replicas 1 --coordinators 1"
    cluster = Cluster(tmp_path / "cluster", vector.genesis_path, flags, resources)
    shutil.copytree(cluster.directory / "data" / REPLICA, tmp_path / "unused")
    cluster.start_all_nodes()
    cluster.open_client().wait_until_ready()
    cluster.kill_node(REPLICA)
    shutil.copytree(cluster.directory / "data" / REPLICA, tmp_path / "earlier")
    cluster.start_node(REPLICA)
    list(cluster.open_client().submit_blocks(vector.blocks[:ACKNOWLEDGED_HEIGHT]))
    return cluster


def assert_restart_loses_no_block(cluster):
    for node in cluster.nodes:
        cluster.kill_node(node)
    for node in cluster.nodes:
        cluster.start_node(node)
    try:
        height = cluster.open_client(ELECTION_SECONDS).wait_until_ready().committed.height
    except kiroa.KiroaError:
        return
    check_goal(height == ACKNOWLEDGED_HEIGHT, f"the cluster is ready at height {height}")


@expect_known_issue(is_deterministic=False)
def test_partial_copy_over_an_earlier_copy_is_refused_without_a_move(cluster, tmp_path):
    cluster.kill_node(REPLICA)
    directory = cluster.directory / "data" / REPLICA
    original = directory.rename(tmp_path / "original")
    (tmp_path / "earlier").rename(directory)
    ignore = shutil.ignore_patterns("extent", "log-*")
    shutil.copytree(original, directory, ignore=ignore, dirs_exist_ok=True)
    assert_restart_loses_no_block(cluster)


@expect_known_issue(is_deterministic=True)
def test_reinstalled_marker_starts_no_second_history(cluster, tmp_path):
    cluster.kill_node("coordinator-0")
    shutil.rmtree(cluster.directory / "data" / "coordinator-0")
    cluster.kill_node(REPLICA)
    directory = cluster.directory / "data" / REPLICA
    shutil.rmtree(directory)
    (tmp_path / "unused").rename(directory)
    assert_restart_loses_no_block(cluster)
