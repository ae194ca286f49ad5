"""One of three replicas restarts on a hung data disk. It answers heartbeats as `loading`, so it keeps its vote without limit,
and the clean restart of a second replica then stops commits. With `--spare`, a spare never replaces it.
In the control the first replica stays stopped. Needs a C compiler."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from bundle_cluster import IS_CONTROL, Cluster, get_host, run_script, wait_until

HUNG_REPLICA = "state-0-2"


def restart_on_hung_disk(cluster):
    library, flag = cluster.root / "hung_disk.so", cluster.root / "hung_disk.flag"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("hung_disk.c")], check=True)
    flag.touch()
    environment = {"LD_PRELOAD": str(library), "HUNG_DISK_FLAG": str(flag), "HUNG_DISK_DIRECTORY": str(cluster.get_data_directory(HUNG_REPLICA).resolve())}
    cluster.stop_nodes([HUNG_REPLICA])
    if not IS_CONTROL:
        directory = cluster.get_host_directory(cluster.node_hosts[HUNG_REPLICA])
        cluster.start_process(HUNG_REPLICA, ["node", "--dir", directory, "--name", HUNG_REPLICA], env={**os.environ, **environment})


def run_scenario():
    with Cluster(["--hosts", ",".join(map(get_host, (1, 2, 3))), "--shards", 2, "--partitions", 1]) as cluster:
        spares = cluster.change_cluster("add-spare", 0, "--host", get_host(4)) if "--spare" in sys.argv else []
        cluster.publish_change()
        cluster.start_nodes()
        cluster.complete_change()
        cluster.commit_blocks(1, 10)
        restart_on_hung_disk(cluster)
        cluster.commit_blocks(11, 20)
        if spares:
            is_replaced = wait_until(lambda: spares[0] in cluster.list_voters(), 100, interval=1)
            return not is_replaced, f"within 100 s the standings became {cluster.get_standings()}"
        wait_until(lambda: HUNG_REPLICA not in cluster.list_voters(), 20)
        voters, standing = cluster.list_voters(), cluster.get_standings()[HUNG_REPLICA]
        cluster.stop_nodes(["state-0-1"], signal.SIGTERM)
        cluster.start_node("state-0-1")
        rows, error = cluster.submit_blocks(21, 30, timeout="30s")
        return (
            error is not None,
            f"{HUNG_REPLICA} is {standing}, voters {voters}; after the restart of state-0-1, {len(rows)} of 10 blocks committed; error: {error}",
        )


run_script(run_scenario)
