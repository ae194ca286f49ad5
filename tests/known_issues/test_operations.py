"""The issues that show on a small cluster."""

import re
import shutil

import pytest
from support import PROGRAM, REPOSITORY, Cluster, Vector, run_command

from expectation import KnownIssueError, check_goal, expect_known_issue


@pytest.fixture
def vector():
    return Vector("tiny")


@pytest.fixture
def create_cluster(tmp_path, vector, resources):
    return lambda flags: Cluster(tmp_path / "cluster", vector.genesis_path, flags, resources)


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
        run_command("snapshot", "export", *paths, "--height", height)
