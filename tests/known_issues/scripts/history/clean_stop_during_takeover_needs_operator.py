"""With one of three replicas down, a second that is restarted by SIGTERM votes again without an operator.
Trigger: its host shuts down. The leader gets SIGTERM, and the replica gets it during the takeover (control: after the takeover).
With `--no-coordinator`, the only coordinator fails together with the first replica instead, and returns last.
"""

import signal
import sys
import time

from kiroa.v1 import kiroa_pb2 as proto
from ledger_model import BlockSource
from local_cluster import NICENESS_SETTINGS, Cluster, SetupError, run_scenario, wait_until

RESTARTED, MAX_ATTEMPTS = "state-0-1", 5


def stop_during_takeover(cluster, is_control):
    leader, status = cluster.find_leader()
    standby = next(it for it in cluster.coordinators if it != leader)
    promise_count = cluster.read_log(RESTARTED).count("promised epoch")
    cluster.stop_node(leader, signal.SIGTERM)
    # Both clients report a lost leader in this way.
    cluster.get_stub(standby, "status").TakeOver(
        proto.TakeOverRequest(epoch=status.epoch), timeout=2
    )
    wait_until(
        lambda: cluster.read_log(RESTARTED).count("promised epoch") > promise_count, 10, 0.0002
    )
    if is_control:
        wait_until(cluster.find_leader, 10)
        time.sleep(1)
    cluster.stop_node(RESTARTED, signal.SIGTERM)
    return leader


def check_clean_restart(is_control):
    source, has_standby = BlockSource(1, 1000, [5]), "--no-coordinator" not in sys.argv
    with Cluster(coordinators=1 + has_standby, replicas=3, settings=NICENESS_SETTINGS) as cluster:
        cluster.commit_blocks([source.get_block(1)[1]])
        if not has_standby and not is_control:
            cluster.stop_node("coordinator-0")
        cluster.stop_node("state-0-2")
        for attempt in range(1, MAX_ATTEMPTS + 1 if has_standby else 2):
            time.sleep(1.5)
            if has_standby:
                stop_during_takeover(cluster, is_control)
            else:
                cluster.stop_node(RESTARTED, signal.SIGTERM)
            for name in cluster.names:
                if name not in cluster.processes and name != "state-0-2":
                    cluster.start_node(name)
            try:
                cluster.commit_blocks([source.get_block(attempt + 1)[1]], 20)
            except SetupError:
                return (
                    True,
                    f"no commit within 20 s after clean restart {attempt}: {cluster.get_status('coordinator-0').problem.message}",
                )
        return False, f"blocks commit after {attempt} clean restarts"


if __name__ == "__main__":
    run_scenario(check_clean_restart)
