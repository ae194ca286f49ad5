"""A survivor's host has missed a move, so it cannot reach its source. It does reach another replica, which
answers with refusals. `kiroa recover` counts those as progress, and waits without a limit or a message.
There are five replicas, of which two have missed the move.
With --control, the hosts get the change before the recovery.
"""

import signal
import subprocess
import time

from bundle_cluster import IS_CONTROL, Cluster, get_host, get_last_line, run_script

RECOVERY_TIMEOUT = 75
REPLICA_COUNT = 5


def run_scenario():
    state_hosts = [get_host(index + 1) for index in range(REPLICA_COUNT)]
    layout = ["--state-hosts", ",".join(state_hosts), "--shards", 2, "--partitions", 1, "--replicas", REPLICA_COUNT]
    with Cluster(["--hosts", get_host(9), *layout]) as cluster:
        cluster.start_nodes()
        cluster.complete_change()
        cluster.commit_blocks(1, 10)
        paused_nodes = ["state-0-3", "state-0-4"]
        paused_hosts = [cluster.node_hosts[name] for name in paused_nodes]
        cluster.signal_nodes(paused_nodes, signal.SIGSTOP)
        (successor,) = cluster.change_cluster("move", "state-0-0", "--host", get_host(8))
        cluster.publish_change([host for host in [*state_hosts, get_host(8), get_host(9)] if host not in paused_hosts])
        cluster.start_node(successor)
        cluster.wait_for_standing([successor], "voting")
        cluster.commit_blocks(11, 40)
        time.sleep(1)
        cluster.stop_nodes(["state-0-0", "state-0-1", "state-0-2"])
        if IS_CONTROL:
            cluster.publish_change()
        cluster.signal_nodes(paused_nodes, signal.SIGCONT)
        time.sleep(2)
        process = cluster.start_process("recover", ["recover", "--dir", cluster.directory, "--yes"])
        try:
            exit_status = process.wait(RECOVERY_TIMEOUT)
        except subprocess.TimeoutExpired:
            output = cluster.read_log("recover")
            print(output)
            return True, f"recover has not ended after {RECOVERY_TIMEOUT} s; its last line: {get_last_line(output)}"
        return False, f"recover exited with {exit_status}: {get_last_line(cluster.read_log('recover'))}"


run_script(run_scenario)
