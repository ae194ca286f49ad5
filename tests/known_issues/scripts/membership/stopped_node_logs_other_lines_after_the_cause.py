"""A removed replica starts again on an emptied directory, and exits with status 78. Other threads still log after the line
that names the cause, so that is not the last line of the log. In the control the replica stays stopped."""

from bundle_cluster import IS_CONTROL, Cluster, SetupError, get_host, get_last_line, run_script, wait_until

START_COUNT = 200


def run_scenario():
    with Cluster(["--hosts", ",".join(map(get_host, (1, 2, 3))), "--shards", 2, "--partitions", 1]) as cluster:
        cluster.start_nodes()
        cluster.commit_blocks(1, 10)
        successors = cluster.change_cluster("move", "state-0-0", "--host", get_host(4))
        cluster.publish_change()
        cluster.start_nodes(successors)
        for start_index in range(1 if IS_CONTROL else START_COUNT):
            if not wait_until(lambda: cluster.processes["state-0-0"].poll() == 78, 30, interval=0.01):
                raise SetupError("state-0-0 has not exited with status 78 within 30 s")
            last_line = get_last_line(cluster.read_log("state-0-0"))
            if "removed" not in last_line:
                return True, f"after exit {start_index + 1}, the last line is: {last_line}"
            cluster.empty_data_directory("state-0-0")
            cluster.start_node("state-0-0")
        return False, f"the cause was the last line after each of {start_index + 1} exits"


run_script(run_scenario)
