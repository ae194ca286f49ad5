"""A replica whose syncs hang is demoted, but its gRPC health service and `/readyz` keep passing.
With `--cut`, the trigger is a cut from all other nodes. The control injects no fault, and both checks may pass only while the replica votes."""

import sys
import time
import urllib.error
import urllib.request

from ledger_model import BlockSource
from local_cluster import Cluster, SetupError, proto, run_scenario, wait_until

REPLICA, PORT_OFFSET = "state-0-2", 50


def get_readiness_status(cluster):
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://127.0.0.1:{cluster.ports[REPLICA] + PORT_OFFSET}/readyz", timeout=2)
            .status
        )
    except urllib.error.HTTPError as error:
        return error.code


def check_readiness(is_control):
    source = BlockSource(1, 1000, [5])
    with Cluster(replicas=3, settings=[f"health.port_offset={PORT_OFFSET}"], has_volatile_disks=True) as cluster:

        def is_demoted():
            summary = cluster.find_leader()[1].partitions[0]
            return summary.is_durable and not summary.record.HasField("next_set") and 2 not in summary.record.set.voters

        cluster.commit_blocks([source.get_block(1)[1]])
        if not is_control:
            peers = [it for it in cluster.names if it != REPLICA]
            cluster.set_faults(REPLICA, peers, peers) if "--cut" in sys.argv else cluster.volatile_disks.set_delay(REPLICA, 1000)
            if not wait_until(is_demoted, 20):
                raise SetupError(f"{REPLICA} was not demoted")
        for height in range(2, 22):
            cluster.commit_blocks([source.get_block(height)[1]])
            time.sleep(0.5)
        is_serving, http_status = cluster.is_voting(REPLICA), get_readiness_status(cluster)
        summary = next(it for it in cluster.find_leader()[1].replicas if it.node == REPLICA)
        return is_demoted() and (is_serving or http_status == 200), (
            f"after 10 s {REPLICA} is {proto.Standing.Name(summary.standing)} at height {summary.durable_height} of 21; demoted: {is_demoted()}, SERVING: {is_serving}, /readyz: {http_status}"
        )


run_scenario(check_readiness)
