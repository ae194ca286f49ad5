from contextlib import ExitStack

import pytest
from support import Cluster, Vector


@pytest.fixture(scope="session")
def dense():
    return Vector("dense")


@pytest.fixture
def start_cluster(tmp_path, dense):
    """Returns a function that starts a cluster with further `kiroa init` flags."""
    with ExitStack() as resources:

        def start(flags="", genesis=dense.genesis_path):
            flags = f"--shards 2 --partitions 2 --set coordinator.min_slice_transactions=1 {flags}"
            cluster = Cluster(tmp_path / "cluster", genesis, flags, resources)
            cluster.start_all_nodes()
            return cluster

        yield start
