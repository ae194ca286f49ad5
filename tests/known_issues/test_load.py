"""The issues of timing and overload. They need a release build.

Each test asserts a bound several times its issue's known size, so a regression fails. Only a miss
of the goal within that bound is the expected failure.
"""

import json
import os
import re
import subprocess

import pytest
from support import PROGRAM, REPOSITORY, reserve_ports

from expectation import check_goal, expect_known_issue
from processes import limit_cores, run_process_group

SLOT_MS = 300
# A run may need minutes of processor time. `bench` and `chaos` fail by themselves if commits stop.
HANG_TIMEOUT_SECONDS = 1100


def run_measurement(command: str, core_count: int = 4) -> dict:
    """Returns the JSON report of a `kiroa` command, which must succeed in time."""
    command_line = [*limit_cores(core_count), PROGRAM, *command.split(), "--json"]
    status, output = run_process_group(command_line, HANG_TIMEOUT_SECONDS)
    assert status == 0, output[-2000:]
    return json.loads(output)


@pytest.mark.parametrize(("transaction_count", "block_count"), [(20_000, 100), (370_000, 6)])
@expect_known_issue(is_deterministic=False)
def test_overload_ends_without_an_election_or_a_retry(transaction_count, block_count):
    workload = f"--transactions {transaction_count} --blocks {block_count}"
    command = f"bench --shards 64 --coordinators 2 {workload}"
    counters = run_measurement(command, 2)["counters"]
    assert counters["elections"] <= 3, f"{counters=}"
    check_goal((counters["elections"], counters["attempt_retries"]) == (0, 0), f"{counters=}")


# Its load is derived from a measurement, so how it ends depends on the machine's other work.
# test_peak_load.py checks roots and progress under the same faults, without a limit on latency.
@pytest.mark.benchmark
@expect_known_issue(is_deterministic=False)
def test_fault_near_peak_throughput_delays_no_block_beyond_its_slot(capfd):
    layout = "--shards 4 --partitions 1 --replicas 3 --coordinators 2 --accounts 100000"
    peak_rate = run_measurement(f"bench {layout} --blocks 100")["transactions_per_second"]
    interval_us = round(20_000e6 / (0.8 * peak_rate))
    faults = "--faults shard-kill,shard-pause,replica-pause --count 3"
    try:
        report = run_measurement(f"chaos {layout} --interval {interval_us}us {faults}")
    except AssertionError as error:
        # If the backlog of a fault keeps growing while blocks commit, either they run out or the
        # wait for it times out, depending on the interval. Any other finding is a failure.
        log = capfd.readouterr().err
        findings = set(re.findall(r"^(\w+) at [\d.]+ s:", log, re.MULTILINE))
        has_backlog = "the blocks ran out" in log or "until the backlog drains" in log
        check_goal(not has_backlog or not findings <= {"Progress"}, "a backlog remains")
        raise AssertionError(log[-2000:]) from error
    max_latency_ms = report["latency_ms"]["max"]
    assert max_latency_ms <= 10 * SLOT_MS
    check_goal(max_latency_ms <= SLOT_MS, f"{max_latency_ms=}")


@expect_known_issue(is_deterministic=False)
def test_two_billion_keys_cause_no_late_block_and_no_election():
    if os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") < 256 << 30:
        pytest.skip("2 billion keys need 256 GiB of memory")
    workload = "--accounts 2000000000 --interval 300ms --no-verify"
    command = f"bench --partitions 16 --coordinators 2 {workload}"
    report = run_measurement(command)
    late_count, election_count = report["blocks_over_300_ms"], report["counters"]["elections"]
    assert late_count <= 10
    assert election_count <= 12
    check_goal(late_count == election_count == 0, f"{late_count=}, {election_count=}")


@expect_known_issue(is_deterministic=False)
def test_queries_beyond_capacity_do_not_delay_blocks(resources):
    command = [REPOSITORY / "benchmarks/query-overload.sh", 0, 1600]
    base_port = str(reserve_ports(24, resources))
    _, output = run_process_group(command, 300, BLOCKS="60", BASE_PORT=base_port)
    idle_report, loaded_report = map(json.loads, output.splitlines())
    assert loaded_report["busy"] > 0
    assert loaded_report["p50_ms"] <= 5 * SLOT_MS
    idle, loaded = idle_report["p99_ms"], loaded_report["p99_ms"]
    check_goal(loaded <= 1.1 * idle, f"queries raised p99 from {idle} to {loaded} ms")


def measure_root_ms(flags: str) -> tuple[float, float]:
    """Returns the median wall time and the median processor time of a block's root."""
    program = PROGRAM.parent / "examples/store_benchmark"
    layout = "--partitions 1 --keys 2500000 --creations 100 --blocks 20 --unhashed 0 --proofs 1"
    output = subprocess.check_output([program, *layout.split(), *flags.split()], text=True)
    columns = re.search(r"^3 root.*", output, re.MULTILINE).group().split()
    return float(columns[-5]), float(columns[-2])


@expect_known_issue(is_deterministic=False)
def test_keys_with_a_common_prefix_do_not_slow_blocks():
    ground_keys = "--prefix-bits 60 --ground-keys 20000 --ground-updates 20000"
    ground_wall_ms, ground_cpu_ms = measure_root_ms(f"--updates 9900 {ground_keys}")
    wall_ms, cpu_ms = measure_root_ms("--updates 14900")
    assert ground_cpu_ms <= 8 * cpu_ms
    ratio = ground_wall_ms / wall_ms
    check_goal(ratio <= 2, f"the root took {ratio:.1f} times as long")
