"""Three replicas must survive the loss of one.

The standby's host has missed a move, and the standby leads after the leader has stopped. Then the replica on the other coordinator's host is lost.
In the control, the former leader returns, and the standby hands over to it."""

import time

from bundle_cluster import IS_CONTROL, Cluster, SetupError, get_host, run_script, wait_until

HOSTS, SHARD_HOST, NEW_HOST = [get_host(index) for index in (1, 2, 3)], get_host(4), get_host(5)
COORDINATORS = ["coordinator-0", "coordinator-1"]


def run_scenario():
    arguments = ["--hosts", ",".join(HOSTS), "--shard-hosts", SHARD_HOST, "--partitions", 1, "--replicas", 3, "--shards", 1, "--coordinators", 2]
    with Cluster(arguments) as cluster:
        cluster.start_nodes([name for name in cluster.read_nodes() if name != COORDINATORS[1]])
        cluster.commit_blocks(1, 10)
        cluster.start_node(COORDINATORS[1])
        cluster.complete_change()
        leader_host, stale_host = (cluster.node_hosts[name] for name in COORDINATORS)
        (moved,) = cluster.list_host_nodes(next(host for host in HOSTS if host not in (leader_host, stale_host)))
        successor = cluster.change_cluster("move", moved, "--host", NEW_HOST)[0]
        cluster.publish_change([host for host in [*HOSTS, SHARD_HOST, NEW_HOST] if host != stale_host])
        cluster.start_node(successor)
        if not wait_until(lambda: cluster.processes[moved].poll() is not None, 30):
            raise SetupError(f"{moved} has not exited: {cluster.get_standings()}")
        cluster.commit_blocks(11, 20)
        cluster.stop_nodes([COORDINATORS[0]])
        cluster.commit_blocks(21, 25)
        if IS_CONTROL:
            cluster.start_node(COORDINATORS[0])
        time.sleep(5)
        cluster.commit_blocks(21, 30)
        voters = cluster.list_voters()
        (lost,) = [name for name in cluster.list_host_nodes(leader_host) if name not in COORDINATORS]
        cluster.stop_nodes([lost])
        _, error = cluster.submit_blocks(31, 40, timeout="30s")
        return bool(error), f"the voters were {voters}; without {lost}: {error or 'blocks commit'}; {cluster.get_standings()}"


run_script(run_scenario)
