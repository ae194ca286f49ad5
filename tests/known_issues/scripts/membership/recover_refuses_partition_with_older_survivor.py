"""The only survivor of one partition ends at height 10, and another partition has committed 20. `kiroa recover
--accept-data-loss` refuses instead of selecting the last block that every partition has.
In the control the survivor has every block."""

import time

from bundle_cluster import IS_CONTROL, Cluster, get_host, get_last_line, run_script, wait_until

SURVIVOR, LOST_REPLICAS = "state-1-2", ["state-1-0", "state-1-1"]


def run_scenario():
    with Cluster(["--hosts", ",".join(map(get_host, (1, 2, 3))), "--shards", 2, "--partitions", 2]) as cluster:
        cluster.start_nodes()
        cluster.complete_change()
        cluster.commit_blocks(1, 10)
        time.sleep(1)
        if not IS_CONTROL:
            cluster.stop_nodes([SURVIVOR])
        cluster.commit_blocks(11, 20)
        time.sleep(1)
        cluster.stop_nodes([SURVIVOR, *LOST_REPLICAS])
        for name in LOST_REPLICAS:
            cluster.empty_data_directory(name)
        cluster.start_nodes([SURVIVOR, *LOST_REPLICAS])
        time.sleep(2)
        exit_status, output = cluster.run_recovery("--accept-data-loss")
        print(output)
        if exit_status != 0:
            return True, f"recover exited with {exit_status}: {get_last_line(output)}"
        cluster.publish_change()
        wait_until(lambda: cluster.restart_exited_nodes() or (cluster.get_status() or {}).get("is_ready"), 30)
        rows, error = cluster.submit_blocks(11, 30)
        return error is not None, f"after the recovery, {len(rows)} of 20 blocks have the reference's results; error: {error}"


run_script(run_scenario)
