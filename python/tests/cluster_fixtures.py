"""The fixtures of these tests and of tests/known_issues."""

from contextlib import ExitStack

import pytest
from support import Cluster, Vector


@pytest.fixture(scope="session")
def dense():
    return Vector("dense")


@pytest.fixture
def resources():
    """Ends the test's processes, and closes its clients and sockets."""
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def create_cluster(tmp_path, dense, resources):
    """Returns a function that runs `kiroa init` with `flags`, and starts no node."""

    def create(flags, genesis=dense.genesis_path):
        return Cluster(tmp_path / "cluster", genesis, flags, resources)

    return create


@pytest.fixture
def start_cluster(create_cluster, dense):
    """Returns a function that starts a cluster of `layout`, with further `flags`."""

    def start(flags="", genesis=dense.genesis_path, layout="--shards 2 --partitions 2"):
        flags = f"{layout} --set coordinator.min_slice_transactions=1 {flags}"
        cluster = create_cluster(flags, genesis)
        cluster.start_all_nodes()
        return cluster

    return start
