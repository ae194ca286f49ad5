"""`kiroa recover` recovers the parents of a split, and names two that must start empty. Under `kiroa up` they exit with status
78 once and are never started again, so one replica stays the only copy. The control has no split."""

import time

from bundle_cluster import IS_CONTROL, Cluster, SetupError, get_host, run_script, wait_until

HOSTS = [get_host(index) for index in (1, 2, 3)]


def start_host(cluster, host):
    cluster.start_process(host, ["up", "--dir", cluster.get_host_directory(host)])


def run_scenario():
    with Cluster(["--hosts", ",".join(HOSTS), "--shards", 3, "--partitions", 1]) as cluster:
        for host in HOSTS:
            start_host(cluster, host)
        cluster.complete_change()
        cluster.commit_blocks(1, 10)
        lost_replicas = {name: host for host in HOSTS[1:] for name in cluster.list_host_nodes(host) if name.startswith("state")}
        if not IS_CONTROL:
            # These hosts do not run yet, so the split stays in progress.
            cluster.change_cluster("split", "--partitions", 2, "--hosts", ",".join(map(get_host, (4, 5, 6))))
            cluster.publish_change()
        time.sleep(1)
        cluster.stop_nodes(HOSTS[1:])
        time.sleep(1)
        exit_status, output = cluster.run_recovery("--accept-data-loss")
        if exit_status != 0 or "History" not in output:
            raise SetupError(output)
        cluster.publish_change()
        for host in HOSTS[1:]:
            start_host(cluster, host)
        time.sleep(4)
        cluster.node_hosts.update(lost_replicas)
        for name in lost_replicas:
            cluster.empty_data_directory(name)
        is_restored = wait_until(lambda: all(cluster.get_standings().get(name) == "voting" for name in lost_replicas), 30, interval=0.5)
        standings = {name: cluster.get_standings().get(name) for name in lost_replicas}
        return not is_restored, f"after their directories were emptied: {standings}; voters {cluster.list_voters()}"


run_script(run_scenario)
