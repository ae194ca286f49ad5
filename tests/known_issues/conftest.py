"""Gives each worker its own cores."""

import os

import pytest

CORES_PER_WORKER = 4
MAX_WORKER_COUNT = 8


def pytest_xdist_auto_num_workers():
    return min(max(len(os.sched_getaffinity(0)) // CORES_PER_WORKER, 1), MAX_WORKER_COUNT)


@pytest.fixture(scope="session", autouse=True)
def isolate_worker():
    index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[index * CORES_PER_WORKER :][:CORES_PER_WORKER])
