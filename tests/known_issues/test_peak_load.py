"""Tests that saturate their cores. They need a release build."""

import json
import os
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest
from support import PROGRAM, Cluster, run_command, start_process
from test_interleaved_streams import NICENESS_FLAGS, run_interleaved_streams

import kiroa
from expectation import check_goal, expect_known_issue

# This many blocks are in flight, so the cluster runs at its peak whatever the machine's speed.
PENDING_BLOCK_COUNT = 4
# Half of these blocks are submitted after the fault has begun, and must commit before it ends.
FAULT_BLOCK_COUNT = 2 * PENDING_BLOCK_COUNT
FAULTS = [
    (node, inject_fault, end_fault)
    for shard in ("shard-0", "shard-1", "shard-3")
    for node, inject_fault, end_fault in [
        (shard, Cluster.kill_node, Cluster.start_node),
        (shard, Cluster.pause_node, Cluster.resume_node),
        ("state-0-0", Cluster.pause_node, Cluster.resume_node),
    ]
]
ELECTION_LOAD_SECONDS = 50
# Read on import, before the worker is limited to its own cores.
ALL_CORES = os.sched_getaffinity(0)


@pytest.fixture
def generate_workload(tmp_path, resources):
    """Returns a function that runs `kiroa generate` with `flags`, and returns both files."""

    def generate(flags):
        genesis, blocks = tmp_path / "genesis.json", tmp_path / "blocks.bin"
        run_command("generate", "--genesis", genesis, "--blocks", blocks, *flags.split())
        resources.callback(blocks.unlink)
        return genesis, blocks

    return generate


def test_faults_at_peak_throughput_change_no_root_and_stop_no_block(
    generate_workload, create_cluster, resources
):
    block_count = len(FAULTS) * (FAULT_BLOCK_COUNT + 2) + PENDING_BLOCK_COUNT
    genesis, path = generate_workload(f"--accounts 100000 --block-count {block_count}")
    output = run_command("reference", "--genesis", genesis, "--blocks", path, "--json")
    expected_results = map(json.loads, output.splitlines())
    cluster = create_cluster("--shards 4 --partitions 1 --replicas 3 --coordinators 2", genesis)
    cluster.start_all_nodes()
    # It exits if no block commits for 60 s.
    command = [PROGRAM, "submit", "--dir", cluster.directory, "--blocks", "-", "--json"]
    submitter = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    resources.enter_context(submitter)
    resources.callback(submitter.kill)
    submitter.stdin.write(b"KIROABK1")
    blocks = kiroa.read_block_file(path)

    def submit_block():
        submitter.stdin.write(next(blocks).encode())
        submitter.stdin.flush()

    def check_result():
        line, expected = submitter.stdout.readline(), next(expected_results)
        assert line, f"height {expected['height']} has no result"
        for field in ("height", "state_root", "receipts_root", "header_hash"):
            assert json.loads(line)[field] == expected[field]

    def commit_blocks(count):
        for _ in range(count):
            check_result()
            submit_block()

    for _ in range(PENDING_BLOCK_COUNT):
        submit_block()
    for node, inject_fault, end_fault in FAULTS:
        commit_blocks(2)
        inject_fault(cluster, node)
        commit_blocks(FAULT_BLOCK_COUNT)
        end_fault(cluster, node)
        cluster.wait_until_healthy()
    for _ in range(PENDING_BLOCK_COUNT):
        check_result()
    submitter.stdin.close()
    assert submitter.wait() == 0
    assert [node for node, it in cluster.processes.items() if it.poll() is not None] == []


@pytest.mark.benchmark
def test_waiting_streams_commit_within_the_default_request_timeout(start_cluster):
    run_interleaved_streams(start_cluster(NICENESS_FLAGS))


@pytest.mark.benchmark
@expect_known_issue(is_deterministic=False)
def test_unpaced_whole_blocks_cause_no_election(
    generate_workload, create_cluster, tmp_path, resources
):
    cores = sorted(os.sched_getaffinity(0))
    resources.callback(os.sched_setaffinity, 0, cores)
    os.sched_setaffinity(0, ALL_CORES)
    workload = "--workload sweeps --accounts 2000 --transactions 500 --block-count 3000"
    genesis, blocks = generate_workload(workload)
    cluster = create_cluster("--shards 6 --partitions 2 --replicas 3 --coordinators 2", genesis)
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
    epochs = {client.get_status().epoch}
    command = [PROGRAM.with_name("kiroa-checker"), "record", "--dir", cluster.directory]
    command += ["--genesis", genesis, "--blocks", blocks, "--output", tmp_path / "history"]
    command += ["--kiroa", PROGRAM, "--client", "grpc", "--max-pending", "128"]
    checker = start_process(command, tmp_path / "checker.log", resources)
    deadline = time.monotonic() + ELECTION_LOAD_SECONDS
    while checker.poll() is None and time.monotonic() < deadline:
        epochs.add(client.get_status().epoch)
        time.sleep(0.5)
    assert not checker.returncode, (tmp_path / "checker.log").read_text()
    election_count = len(epochs) - 1
    assert election_count <= 6
    check_goal(election_count == 0, f"{election_count=}")
