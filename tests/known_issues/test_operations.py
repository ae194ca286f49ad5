"""The issues that show on a small cluster."""

import re
import shutil
import subprocess
from contextlib import suppress

import kiroa
import pytest
from support import PROGRAM, REPOSITORY, Cluster, Vector, run_command

from expectation import KnownIssueError, check_goal, expect_known_issue

REPLICATED = "--shards 1 --partitions 1 --replicas 3"
RECOVERY_SECONDS = 15


@pytest.fixture
def vector():
    return Vector("tiny")


@pytest.fixture
def create_cluster(tmp_path, vector, resources):
    return lambda flags: Cluster(tmp_path / "cluster", vector.genesis_path, flags, resources)


@expect_known_issue(is_deterministic=True)
def test_crash_of_a_second_replica_needs_no_operator(create_cluster, vector):
    cluster = create_cluster(REPLICATED)
    cluster.start_all_nodes()
    client = cluster.open_client(RECOVERY_SECONDS)
    cluster.kill_node("state-0-0")
    client.submit_block(vector.blocks[0])
    cluster.kill_node("state-0-1")
    cluster.start_node("state-0-1")
    try:
        client.submit_block(vector.blocks[1])
    except kiroa.ClusterTimeoutError as error:
        raise KnownIssueError("no block commits after the restart") from error


@expect_known_issue(is_deterministic=False)
def test_paused_old_processes_of_two_moved_replicas_commit_nothing(
    create_cluster, vector, tmp_path
):
    cluster = create_cluster(REPLICATED)
    original = shutil.copytree(cluster.directory, tmp_path / "original")
    cluster.start_all_nodes()
    cluster.kill_node("state-0-2")
    for node in ("state-0-0", "state-0-1"):
        cluster.pause_node(node)
        run_command("cluster", "--dir", original, "move", node, "--old-processes-stopped")
    for node in ("state-0-0", "state-0-1"):
        cluster.resume_node(node)
    with suppress(kiroa.ClusterTimeoutError):
        cluster.open_client(RECOVERY_SECONDS).submit_block(vector.blocks[0])
        raise KnownIssueError("the old processes committed a block")


@expect_known_issue(is_deterministic=True)
def test_every_height_that_the_first_release_logged_can_be_exported(create_cluster, tmp_path):
    cluster = create_cluster("--shards 1 --partitions 2")
    stored = REPOSITORY / "testdata/releases/adf248b/used"
    config = cluster.directory / "cluster.toml"
    cluster_id = f'cluster_id = "{(stored / "cluster_id").read_text().strip()}"'
    config.write_text(re.sub(r'cluster_id = ".*"', cluster_id, config.read_text()))
    shutil.rmtree(cluster.directory / "data")
    shutil.copytree(stored, cluster.directory / "data")
    cluster.start_all_nodes()
    for height in range(1, 5):
        paths = ["--dir", cluster.directory, "--file", tmp_path / f"{height}.snapshot"]
        command = [PROGRAM, "snapshot", "export", *paths, "--height", str(height)]
        result = subprocess.run(command, check=False, capture_output=True, text=True)
        check_goal("kept no old values" not in result.stderr, result.stderr)
        result.check_returncode()


@expect_known_issue(is_deterministic=True)
def test_replay_refuses_a_file_that_forks_below_its_overlap(create_cluster, vector, tmp_path):
    cluster = create_cluster("--shards 1 --partitions 1")
    cluster.start_all_nodes()
    for block in [kiroa.Block(1, bytes(32), []), vector.blocks[1]]:
        cluster.open_client().submit_block(block)
    kiroa.write_block_file(tmp_path / "blocks.bin", vector.blocks[1:])
    with suppress(subprocess.CalledProcessError):
        run_command("replay", "--dir", cluster.directory, "--blocks", tmp_path / "blocks.bin")
        raise KnownIssueError("replay committed a file of another chain")
