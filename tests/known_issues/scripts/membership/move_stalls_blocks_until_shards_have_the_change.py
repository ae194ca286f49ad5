"""A sole replica moves, and the shards' host has not received the new cluster.toml yet. The leader makes the new replica the
only voter and the old one exits, so no block commits until that host has the file although blocks must keep committing.
The control publishes to the shards' host too."""

from bundle_cluster import IS_CONTROL, Cluster, get_host, run_script, wait_until

COORDINATOR_HOST, OLD_HOST, NEW_HOST, SHARD_HOST = map(get_host, (1, 2, 3, 4))


def run_scenario():
    hosts = ["--coordinator-hosts", COORDINATOR_HOST, "--state-hosts", OLD_HOST, "--shard-hosts", SHARD_HOST]
    with Cluster([*hosts, "--shards", 2, "--partitions", 1, "--replicas", 1]) as cluster:
        cluster.start_nodes()
        cluster.complete_change()
        cluster.commit_blocks(1, 10)
        (successor,) = cluster.change_cluster("move", "state-0-0", "--host", NEW_HOST)
        cluster.publish_change(None if IS_CONTROL else [COORDINATOR_HOST, OLD_HOST, NEW_HOST])
        cluster.start_node(successor)
        wait_until(lambda: cluster.processes["state-0-0"].poll() is not None, 10)
        voters = cluster.list_voters()
        rows, error = cluster.submit_blocks(11, 20, timeout="20s")
        cluster.publish_change()
        cluster.commit_blocks(11, 20)
        return error is not None, f"voters {voters}; {len(rows)} of 10 blocks committed before the last publication; error: {error}"


run_script(run_scenario)
