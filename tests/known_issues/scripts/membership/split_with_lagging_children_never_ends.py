"""The children of a split receive every message 600 ms late, so they stay over 1 s behind under load. The split does not
finish, no command cancels it, and `set-replicas` and the move of a parent are refused meanwhile.
The control's children have no delay."""

from bundle_cluster import IS_CONTROL, Cluster, SetupError, get_host, get_last_line, parse_rows, run_kiroa, run_script


def run_scenario():
    layout = ["--hosts", ",".join(map(get_host, (1, 2, 3))), "--shards", 2, "--partitions", 1]
    with Cluster(layout, block_count=1500, transaction_count=20) as cluster:
        cluster.start_nodes()
        cluster.complete_change()
        load = cluster.start_process("load", ["submit", "--dir", cluster.client, "--blocks", cluster.root / "blocks.bin", "--json", "--interval", "100ms"])
        children = cluster.change_cluster("split", "--partitions", 2)
        cluster.publish_change()
        cluster.node_arguments = [] if IS_CONTROL else ["--inject-latency", "600ms"]
        cluster.start_nodes(children)
        error = cluster.wait_for_change(timeout=90)
        rows = parse_rows(cluster.read_log("load"))
        cluster.check_rows(rows)
        if load.poll() is not None:
            raise SetupError(f"the load has ended: {get_last_line(cluster.read_log('load'))}")
        if error is None:
            return False, f"the split finished at height {len(rows)}"
        commands = [["split", "--partitions", 1], ["set-replicas", 5], ["move", "state-0-0", "--host", get_host(4)]]
        results = [run_kiroa("cluster", "--dir", cluster.directory, *command, is_checked=False) for command in commands]
        refusals = [get_last_line(result.stderr) for result in results if result.returncode != 0]
        return len(refusals) == len(commands), f"the split is unfinished after 90 s and {len(rows)} blocks ({error}); refusals: {refusals}"


run_script(run_scenario)
