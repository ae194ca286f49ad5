"""A decrease to one replica reaches the leader first, while the replica that should remain is down. The leader makes a leaving
replica the sole voter although its host still has min_tolerance 1, so it has no quorum after a clean restart.
The control publishes the decrease to every host."""

import signal

from bundle_cluster import IS_CONTROL, Cluster, get_host, run_script, wait_until

COORDINATOR_HOST = get_host(9)


def run_scenario():
    state_hosts = ",".join(map(get_host, (1, 2, 3)))
    with Cluster(["--hosts", COORDINATOR_HOST, "--state-hosts", state_hosts, "--shards", 2, "--partitions", 1]) as cluster:
        cluster.start_nodes()
        cluster.complete_change()
        cluster.commit_blocks(1, 10)
        cluster.stop_nodes(["state-0-0"])
        wait_until(lambda: "state-0-0" not in cluster.list_voters(), 20)
        cluster.change_cluster("set-replicas", 1)
        cluster.publish_change(None if IS_CONTROL else [COORDINATOR_HOST])
        wait_until(lambda: len(cluster.list_voters()) == 1, 5)
        cluster.commit_blocks(11, 15)
        voters = cluster.list_voters()
        cluster.stop_nodes(voters[:1], signal.SIGTERM)
        cluster.start_nodes(voters[:1])
        rows, error = cluster.submit_blocks(16, 20, timeout="20s")
        cluster.publish_change()
        cluster.commit_blocks(16, 20)
        return error is not None, f"voters {voters}; after the restart of {voters[0]}, {len(rows)} of 5 blocks committed; error: {error}"


run_script(run_scenario)
