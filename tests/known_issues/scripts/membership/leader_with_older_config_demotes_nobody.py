"""During a publication, the leader's host fails, and a standby whose host lacks the revision takes over. It never demotes the
silent replica, so a clean restart of another one stops commits, also after the publication has reached every
running host. In the control the standby's host has the revision."""

import signal
import time

from bundle_cluster import IS_CONTROL, Cluster, SetupError, get_host, run_kiroa, run_script, wait_until


def run_scenario():
    hosts = list(map(get_host, (1, 2, 3)))
    with Cluster(["--hosts", ",".join(hosts), "--partitions", 1, "--replicas", 3, "--shards", 3, "--coordinators", 2]) as cluster:
        cluster.start_nodes()
        cluster.complete_change()
        cluster.commit_blocks(1, 10)
        failed_host = cluster.node_hosts[cluster.get_status()["coordinator"]]
        run_kiroa("credentials", "--dir", cluster.directory, "add", "backup", "--role", "backup")
        cluster.publish_change(hosts if IS_CONTROL else [failed_host])
        time.sleep(2)
        cluster.stop_nodes(cluster.list_host_nodes(failed_host))
        cluster.commit_blocks(11, 20)
        is_demoted = wait_until(lambda: len(cluster.list_voters()) == 2, 15)
        replica = next(name for name in cluster.processes if name.startswith("state"))
        cluster.stop_nodes([replica], signal.SIGTERM)
        cluster.publish_change()
        cluster.start_node(replica)
        _, error = cluster.submit_blocks(21, 30)
        if error and is_demoted:
            raise SetupError(f"commits stopped after a demotion: {error}")
        demotion = f"the silent replica was {'' if is_demoted else 'not '}demoted within 15 s"
        if error:
            return True, f"{demotion}; after a clean restart of {replica}, no block committed for 20 s: {cluster.describe_status()[:200]}"
        return False, f"{demotion}; blocks committed after a clean restart of {replica}"


run_script(run_scenario)
