"""Shards may keep running when every replica is restored from old copies. Trigger: the shards answer only after
the first election (they are paused for 2 s; with --no-pause, their messages have 25 ms of latency instead).
The control also restarts the shards."""

import shutil
import signal
import sys
import time

from cluster_tools import IS_CONTROL, Cluster, Workload, run_check


def check_restore(root):
    workload = Workload(root, 40, 50)
    cluster = Cluster(root / "cluster").create_from_genesis(workload.genesis)
    cluster.start_nodes()
    cluster.wait_until_voting()
    cluster.submit_blocks(workload.write_prefix(10))
    cluster.stop_nodes(None, signal.SIGTERM)
    shutil.copytree(cluster.directory / "data", root / "copy")
    is_paused = "--no-pause" not in sys.argv
    cluster.start_nodes(cluster.shards, *([] if is_paused else ["--inject-latency", "25ms"]))
    cluster.start_nodes(cluster.state_nodes + cluster.coordinators)
    cluster.wait_until_ready()
    for _ in range(6):
        cluster.stop_nodes(cluster.coordinators, signal.SIGTERM)
        cluster.start_nodes(cluster.coordinators)
        cluster.wait_until_ready()
    cluster.submit_blocks(workload.write_prefix(30))
    old_epoch = cluster.get_status().get("epoch")
    restarted_nodes = cluster.nodes if IS_CONTROL else cluster.state_nodes + cluster.coordinators
    cluster.stop_nodes(restarted_nodes, signal.SIGTERM)
    for name in cluster.state_nodes:
        shutil.rmtree(cluster.get_data_directory(name))
        shutil.copytree(root / "copy" / name, cluster.get_data_directory(name))
    cluster.start_nodes([name for name in restarted_nodes if name not in cluster.coordinators])
    time.sleep(2)
    cluster.signal_nodes(cluster.shards if is_paused else [], signal.SIGSTOP)
    cluster.start_nodes(cluster.coordinators)
    time.sleep(2)
    cluster.signal_nodes(cluster.shards, signal.SIGCONT)
    time.sleep(2)
    process, read_rows = cluster.start_submit(workload.blocks, "--timeout", "30s")
    start_time = time.monotonic()
    process.wait()
    status, rows = cluster.get_status(), read_rows()
    if workload.find_mismatch(rows):
        return 1, f"a result differs from the reference's: {workload.find_mismatch(rows)}"
    if process.returncode:
        return 1, (
            f"no block above height {len(rows)} committed within 30 s; the shards followed epoch {old_epoch}, "
            f"the leader has {status.get('epoch')}; problem: {status.get('problem')}"
        )
    return (
        0,
        f"all {len(rows)} blocks committed in {time.monotonic() - start_time:.1f} s; epochs {old_epoch}, {status.get('epoch')}",
    )


run_check(check_restore)
