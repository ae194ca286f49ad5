"""A state node's restart must lose no proposal. With two replicas and two coordinators, the restart deposes the healthy leader, and `Finalize`
gets `unknown_version`. The control has one coordinator. It is a race, so the script tries up to 30 times."""

import time

from ledger_model import BlockSource
from local_cluster import Cluster, grpc, parse_error, proto, run_scenario, wait_until

RESTART_COUNT = 30


def check_proposals(is_control):
    source, errors = BlockSource(1, 1000, [20]), []
    with Cluster(coordinators=1 if is_control else 2, replicas=2) as cluster:
        for height in range(1, RESTART_COUNT + 1):
            block, leader = source.get_block(height)[1], cluster.find_leader()[0]
            version = cluster.get_stub(leader).Speculate(proto.SpeculateRequest(block=proto.Block(encoded=block.encode())), timeout=10).header.version
            cluster.stop_node("state-0-0")
            time.sleep(0.5)
            cluster.start_node("state-0-0")
            wait_until(cluster.is_healthy, 30)
            time.sleep(0.3)
            try:
                cluster.get_stub(wait_until(cluster.find_leader, 10)[0]).Finalize(proto.FinalizeRequest(version=version), timeout=10)
            except grpc.RpcError as error:
                errors.append(parse_error(error)["kind"])
                break
        return "unknown_version" in errors, f"after restart {height}, the errors of Finalize are {errors}"


run_scenario(check_proposals)
