"""docs/operations.md, Restart a node: a restarted replica fetches what it missed while blocks commit.
Trigger: three paged replicas, each with 3,000 reads a second, sustain 4,200 cold keys a second, and one is
restarted after 10 s. The control has 1,400 cold keys a second, which one disk can read alone."""

import subprocess
import time
from pathlib import Path

from local_cluster import IS_CONTROL, MIB, SetupError, require_condition, run_kiroa, run_scenario, wait_until

NAME, READS_PER_SECOND, DOWNTIME_S, TIMEOUT_S = "state-0-2", 3000, 10, 100
TRANSACTION_COUNT = 420 if IS_CONTROL else 1260
GENESIS_OPTIONS = ["--accounts", 9_000_000, "--signers", 100]


def run(cluster, downtime_s=DOWNTIME_S):
    run_kiroa("generate", "--genesis", cluster.genesis, *GENESIS_OPTIONS)
    cluster.initialize(replica_count=3, settings=[f"storage.memory_bytes={320 * MIB}"], shard_count=4)
    library = cluster.root / "slow_reads.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_reads.c"), "-ldl"], check=True)
    environment = {"LD_PRELOAD": str(library), "READS_PER_SECOND": str(READS_PER_SECOND)}
    for name in cluster.names:
        cluster.start_node(name, environment if name in cluster.replicas else None)
    require_condition(lambda: all(map(cluster.is_voting, cluster.replicas)), 60, "three replicas vote")
    load_options = ["--transactions", TRANSACTION_COUNT, "--block-count", 10_000]
    cluster.start_generated_load([*GENESIS_OPTIONS, *load_options], "--interval", "300ms", "--timeout", "10m")
    count_lag_blocks = lambda: max(0, len(cluster.read_results()) - int(cluster.get_metrics(NAME).get("committed_height", 0)))
    time.sleep(20)
    initial_lag, latency_ms = count_lag_blocks(), cluster.read_results()[-1]["latency_ms"]
    if initial_lag > 5 or latency_ms > 2000:
        raise SetupError(f"before the restart {NAME} lags by {initial_lag} blocks, and the latency is {latency_ms} ms")
    cluster.stop_node(NAME)
    time.sleep(downtime_s)
    cluster.start_node(NAME, environment)
    start_time = time.monotonic()
    require_condition(lambda: "committed_height" in cluster.get_metrics(NAME), 30, f"{NAME} loads its disk")
    restart_lag = count_lag_blocks()
    is_voting = wait_until(lambda: cluster.is_voting(NAME) and count_lag_blocks() < 5, TIMEOUT_S, 2)
    lines = run_kiroa("status", "--dir", cluster.directory, should_check=False).stdout.splitlines()
    standing = next(" ".join(line.split()[1:]) for line in lines if line.startswith(NAME))
    return not is_voting, (
        f"{NAME} lagged by {initial_lag} blocks before its restart, by {restart_lag} after it, and by {count_lag_blocks()} "
        f"after {time.monotonic() - start_time:.0f} s; its status is '{standing}', and the latency was "
        f"{latency_ms:.0f} ms and is {cluster.read_results()[-1]['latency_ms']:.0f} ms"
    )


if __name__ == "__main__":
    run_scenario(run)
