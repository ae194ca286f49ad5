"""With host 2 down, host 1 shuts down with SIGTERM, and its replicas vote again without an operator.
Trigger: the leader stops, the standby starts its election, and the host's replicas of two partitions get SIGTERM GAP_S apart.
The control lets the takeover finish first."""

import os
import signal
import time

from kiroa.v1 import kiroa_pb2 as proto
from ledger_model import BlockSource
from local_cluster import NICENESS_SETTINGS, Cluster, SetupError, run_scenario, wait_until

MAX_ATTEMPTS, PARTITION_COUNT = 8, 2
GAP_S = float(os.environ.get("GAP_S", "0.02"))


def check_host_shutdown(is_control):
    source = BlockSource(1, 1000, [5])
    with Cluster(
        coordinators=2,
        partitions=PARTITION_COUNT,
        replicas=3,
        settings=NICENESS_SETTINGS,
        keep_directory=os.environ.get("LOG_DIRECTORY"),
    ) as cluster:
        cluster.commit_blocks([source.get_block(1)[1]])
        for partition in cluster.partitions:
            cluster.stop_node(partition[2])
        host = [partition[1] for partition in cluster.partitions]
        for attempt in range(1, MAX_ATTEMPTS + 1):
            time.sleep(1.5)
            leader, status = cluster.find_leader()
            standby = next(it for it in cluster.coordinators if it != leader)
            cluster.send_signal(leader, signal.SIGTERM)
            if is_control:
                wait_until(lambda standby=standby: cluster.get_status(standby).is_active, 10)
                time.sleep(0.5)
            cluster.send_signal(host[0], signal.SIGTERM)
            # Both clients report a lost leader in this way.
            cluster.get_stub(standby, "status").TakeOver(
                proto.TakeOverRequest(epoch=status.epoch), timeout=2
            )
            time.sleep(GAP_S)
            cluster.send_signal(host[1], signal.SIGTERM)
            for name in [leader, *host]:
                cluster.processes.pop(name).wait(30)
            for name in [leader, *host]:
                cluster.start_node(name)
            try:
                cluster.commit_blocks([source.get_block(attempt + 1)[1]], 20)
            except SetupError:
                return (
                    True,
                    f"no commit within 20 s after shutdown {attempt}: {cluster.get_status('coordinator-0').problem.message}",
                )
        return False, f"blocks commit after {MAX_ATTEMPTS} shutdowns"


if __name__ == "__main__":
    run_scenario(check_host_shutdown)
