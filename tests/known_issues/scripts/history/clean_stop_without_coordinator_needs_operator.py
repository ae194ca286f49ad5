"""With host 2 down, the replicas of host 1 restart with SIGTERM and vote again without an operator.
Trigger: the cluster has two partitions, and no coordinator runs from before the failure of host 2.
The control keeps the coordinator running."""

import signal
import time

from ledger_model import BlockSource
from local_cluster import NICENESS_SETTINGS, Cluster, SetupError, run_scenario


def check_clean_restart(is_control):
    source = BlockSource(1, 1000, [5])
    with Cluster(coordinators=1, partitions=2, replicas=3, settings=NICENESS_SETTINGS) as cluster:
        cluster.commit_blocks([source.get_block(1)[1]])
        if not is_control:
            cluster.stop_node("coordinator-0")
        for partition in cluster.partitions:
            cluster.stop_node(partition[2])
        time.sleep(1.5)
        for partition in cluster.partitions:
            cluster.stop_node(partition[1], signal.SIGTERM)
            cluster.start_node(partition[1])
        if not is_control:
            cluster.start_node("coordinator-0")
        try:
            cluster.commit_blocks([source.get_block(2)[1]], 20)
        except SetupError:
            problem = cluster.get_status("coordinator-0").problem.message
            return True, f"no commit within 20 s after the clean restart: {problem}"
        return False, "blocks commit after the clean restart"


if __name__ == "__main__":
    run_scenario(check_clean_restart)
