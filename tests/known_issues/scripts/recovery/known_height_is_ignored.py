"""With an old disk and the missing replica started empty, the cluster refuses blocks while a running shard knows
a higher height. Scenarios:
  --scenario=paused-leader   the leader is paused when the lagging replica stops, and resumes after the empty start;
                             its successor, which committed the later blocks, starts 5 s after that
  --scenario=two-replicas    a partition has two replicas
The control restarts the coordinators before the empty start, and has three replicas."""

import shutil
import signal
import sys
import time

from cluster_tools import (
    IS_CONTROL,
    Cluster,
    Workload,
    get_last_line,
    parse_rows,
    run_check,
    run_command,
    write_block_range,
)

OLD_HEIGHT, HEIGHT = 10, 20
SCENARIO = next(
    (argument[11:] for argument in sys.argv if argument.startswith("--scenario=")), "paused-leader"
)


def check_recovery(root):
    workload, rival_workload = Workload(root, HEIGHT, 50), Workload(root, HEIGHT + 10, 49)
    replica_count = 2 if SCENARIO == "two-replicas" and not IS_CONTROL else 3
    cluster = Cluster(root / "cluster", replicas=replica_count).create_from_genesis(
        workload.genesis
    )
    missing, restored = (cluster.state_nodes[index::replica_count] for index in range(2))
    lagging = [name for name in cluster.state_nodes if name not in missing + restored]
    cluster.start_nodes()
    cluster.wait_until_voting()
    cluster.submit_blocks(workload.write_prefix(OLD_HEIGHT))
    time.sleep(0.5)
    cluster.stop_nodes(restored)
    for name in restored:
        shutil.copytree(cluster.get_data_directory(name), root / "copies" / name)
    cluster.start_nodes(restored)
    time.sleep(1.5)
    cluster.wait_until_voting()
    paused = [cluster.get_status()["coordinator"]] if SCENARIO == "paused-leader" else []
    cluster.stop_nodes(lagging)
    cluster.signal_nodes(paused, signal.SIGSTOP)
    cluster.submit_blocks(workload.blocks)
    time.sleep(1)
    kept = [] if IS_CONTROL or SCENARIO == "two-replicas" else paused
    cluster.stop_nodes(
        missing + restored + [name for name in cluster.coordinators if name not in kept]
    )
    for name in restored + missing:
        shutil.rmtree(cluster.get_data_directory(name))
    for name in restored:
        shutil.copytree(root / "copies" / name, cluster.get_data_directory(name))
    cluster.start_nodes(cluster.state_nodes)
    time.sleep(1)
    cluster.signal_nodes(kept, signal.SIGCONT)
    time.sleep(5 if kept else 0)
    cluster.start_nodes([name for name in cluster.coordinators if name not in kept])
    time.sleep(5)
    print(run_command("status", "--dir", cluster.directory, is_checked=False).stdout)
    # The shards ignore the old leader's epoch. Two takeovers raise the epoch above theirs.
    for _ in range(2 if SCENARIO == "paused-leader" else 0):
        leader = cluster.get_status()["coordinator"]
        cluster.stop_nodes([leader], signal.SIGTERM)
        time.sleep(1.5)
        cluster.start_nodes([leader])
        time.sleep(1.5)
    submit = cluster.submit_blocks(
        write_block_range(rival_workload, OLD_HEIGHT + 1, HEIGHT + 10),
        "--timeout",
        "10s",
        is_checked=False,
    )
    rows = parse_rows(submit.stdout)
    if any(
        row["height"] <= HEIGHT
        and row["state_root"] != workload.expected[row["height"]]["state_root"]
        for row in rows
    ):
        return (
            1,
            f"height {HEIGHT} was acknowledged and every shard kept running, but {len(rows)} different blocks committed from height {OLD_HEIGHT + 1}",
        )
    return 0, f"the cluster refuses blocks: {get_last_line(submit.stderr)}"


run_check(check_recovery)
