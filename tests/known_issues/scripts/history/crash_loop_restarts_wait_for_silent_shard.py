"""After a power loss of four replicas, one of two shards is silent, and one replica crashes once a second. The other three are a quorum, but
every restart begins the election's wait of 2 s for that shard again, so no block commits. In the control, that replica stays down."""

import signal
import time

from ledger_model import BlockSource
from local_cluster import Cluster, run_scenario

CRASHING_REPLICA, CRASH_INTERVAL_S, DURATION_S = "state-0-3", 1, 30


def check_election(is_control):
    source = BlockSource(1, 1000, [5])
    with Cluster(coordinators=2, shards=2, replicas=4) as cluster:
        cluster.commit_blocks([source.get_block(1)[1]])
        cluster.send_signal("shard-1", signal.SIGSTOP)
        names = [it for it in cluster.names if it != "shard-1"]
        [cluster.send_signal(it, signal.SIGSTOP) for it in names]
        [cluster.stop_node(it) for it in names]
        [cluster.start_node(it) for it in names if it != CRASHING_REPLICA]
        start = time.monotonic()
        while not (leader := cluster.find_leader()) and time.monotonic() < start + DURATION_S:
            is_control or cluster.start_node(CRASHING_REPLICA)
            time.sleep(CRASH_INTERVAL_S)
            is_control or cluster.stop_node(CRASHING_REPLICA)
        duration_s, status = time.monotonic() - start, cluster.get_status("coordinator-0")
        cluster.commit_blocks([source.get_block(2)[1]])
        return (
            not leader,
            f"{'a' if leader else 'no'} leader after {duration_s:.1f} s and {status.epoch >> 16} epochs ({status.problem.message}); block 2 committed once the crashes had ended",
        )


run_scenario(check_election)
