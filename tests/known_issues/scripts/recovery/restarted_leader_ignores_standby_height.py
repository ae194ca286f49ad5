"""A partition that lost committed blocks makes the cluster refuse blocks while a coordinator knows the height.
Trigger: the host of the leader and of the only replica restarts with an old disk; the standby and the shards keep running,
but the standby is paused for the first second. With --no-pause, its messages have 10 ms of latency instead.
The control has neither."""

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
    write_block_range,
)


def check_restart(root):
    workload, rival_workload = Workload(root, 20, 50), Workload(root, 30, 49)
    cluster = Cluster(root / "cluster", partitions=1, replicas=1).create_from_genesis(
        workload.genesis
    )
    leader, standby = cluster.coordinators
    (replica,) = cluster.state_nodes
    cluster.start_nodes([name for name in cluster.nodes if name != standby])
    cluster.wait_until_ready()
    cluster.submit_blocks(workload.write_prefix(10))
    cluster.stop_nodes([replica], signal.SIGTERM)
    shutil.copytree(cluster.get_data_directory(replica), root / "copy")
    cluster.start_nodes([replica])
    cluster.submit_blocks(workload.blocks)
    has_latency = "--no-pause" in sys.argv and not IS_CONTROL
    cluster.start_nodes([standby], *(["--inject-latency", "10ms"] if has_latency else []))
    time.sleep(2)
    cluster.stop_nodes([replica, leader])
    shutil.rmtree(cluster.get_data_directory(replica))
    shutil.copytree(root / "copy", cluster.get_data_directory(replica))
    cluster.signal_nodes([] if IS_CONTROL or has_latency else [standby], signal.SIGSTOP)
    cluster.start_nodes([replica, leader])
    time.sleep(1)
    cluster.signal_nodes([standby], signal.SIGCONT)
    time.sleep(3)
    submit = cluster.submit_blocks(
        write_block_range(rival_workload, 11, 30), "--timeout", "5s", is_checked=False
    )
    if rows := parse_rows(submit.stdout):
        cluster.stop_nodes([cluster.get_status()["coordinator"]])
        time.sleep(3)
        status = cluster.get_status()
        return (
            1,
            f"{len(rows)} different blocks committed from height 11; after a takeover: height {status.get('committed_height')}, {status.get('problem')}",
        )
    return 0, f"the cluster refuses blocks: {get_last_line(submit.stderr)}"


run_check(check_restart)
