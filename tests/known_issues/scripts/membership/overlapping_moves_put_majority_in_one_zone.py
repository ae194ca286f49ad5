"""Two hosts in different zones are replaced together. When the first new replica has its copy, the leader demotes the
old replica of the other zone, so one zone has two of three voters and its loss stops commits.
The control replaces the same hosts, but the other new replica finishes first."""

from bundle_cluster import IS_CONTROL, Cluster, get_host, run_script, wait_until

ZONES = {get_host(1): "east", get_host(2): "west", get_host(3): "north"}


def run_scenario():
    state_hosts = ",".join(f"{host}@{zone}" for host, zone in ZONES.items())
    other_hosts = f"{get_host(11)}@east,{get_host(12)}@west,{get_host(13)}@north"
    layout = ["--hosts", other_hosts, "--state-hosts", state_hosts, "--shards", 3, "--coordinators", 3, "--partitions", 1]
    with Cluster(layout) as cluster:
        cluster.start_nodes()
        cluster.complete_change()
        cluster.commit_blocks(1, 10)
        nodes = cluster.read_nodes()
        successors = [cluster.change_cluster("replace-host", nodes[f"state-0-{index}"]["host"], get_host(21 + index))[1] for index in (0, 1)]
        cluster.publish_change()
        # The other new host is still being installed, or its copy takes longer.
        first_successor = successors[1 if IS_CONTROL else 0]
        cluster.start_node(first_successor)
        wait_until(lambda: cluster.get_standings().get(first_successor) == "voting", 20)
        cluster.commit_blocks(11, 20)
        config = cluster.read_config()
        zones = {name: config["zones"][address["host"]] for name, address in config["nodes"].items()}
        voters = {name: zones[name] for name in cluster.list_voters()}
        failed_zone = zones[first_successor]
        cluster.stop_nodes(name for name in zones if zones[name] == failed_zone)
        rows, error = cluster.submit_blocks(21, 30, timeout="20s")
        return error is not None, f"voters {voters}; after the loss of zone {failed_zone}, {len(rows)} of 10 blocks committed; error: {error}"


run_script(run_scenario)
