"""The issues that `kiroa-checker` shows. They need its release build."""

import os
import time
from contextlib import suppress
from pathlib import Path

from support import PROGRAM, Cluster, run_command, start_process

from expectation import check_goal, expect_known_issue

LOAD_SECONDS = 50
# Read on import, before the worker is limited to its own cores.
ALL_CORES = os.sched_getaffinity(0)


@expect_known_issue(is_deterministic=False)
def test_unpaced_whole_blocks_cause_no_election(tmp_path, resources):
    cores = sorted(os.sched_getaffinity(0))
    resources.callback(os.sched_setaffinity, 0, cores)
    os.sched_setaffinity(0, ALL_CORES)
    genesis, blocks = tmp_path / "genesis.json", tmp_path / "blocks.bin"
    files = ["--genesis", genesis, "--blocks", blocks]
    workload = "--workload sweeps --accounts 2000 --transactions 500 --block-count 3000"
    run_command("generate", *files, *workload.split())
    resources.callback(blocks.unlink)
    layout = "--shards 6 --partitions 2 --replicas 3 --coordinators 2"
    cluster = Cluster(tmp_path / "cluster", genesis, layout, resources)
    cluster.start_all_nodes()
    # Each coordinator shares 2 cores with 3 shards.
    for node, process in cluster.processes.items():
        if not node.startswith("state"):
            host_cores = cores[:2] if int(node[-1]) % 2 == 0 else cores[-2:]
            for thread in Path(f"/proc/{process.pid}/task").iterdir():
                # The thread may have ended since the listing.
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), host_cores)
    client = cluster.open_client()
    initial_epoch = client.get_status().epoch
    command = [PROGRAM.with_name("kiroa-checker"), "record", "--dir", cluster.directory, *files]
    command += ["--kiroa", PROGRAM, "--client", "grpc", "--max-pending", "128"]
    command += ["--output", tmp_path / "history"]
    checker = start_process(command, tmp_path / "checker.log", resources)
    deadline = time.monotonic() + LOAD_SECONDS
    while checker.poll() is None and time.monotonic() < deadline:
        status = client.get_status()
        check_goal(status.epoch == initial_epoch, f"an election by {status.committed.height=}")
        time.sleep(0.5)
    assert not checker.returncode, (tmp_path / "checker.log").read_text()
