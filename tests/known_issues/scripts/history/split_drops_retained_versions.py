"""After a split of an idle cluster, `GetRecords` and `CheckTransactions` answer the final error `not_retained` for the height below the latest,
although no node has restarted. With `--move`, the trigger is the move of a sole replica. The control makes no change."""

import sys

from cluster_fixture import Cluster, SetupError, create_payment, get_error_kind, grpc, proto, run_scenario

LAST_HEIGHT = 10


def list_refusals(cluster, headers):
    stub, refusals = cluster.get_stub("coordinator-0"), []
    for header in headers:
        parent = proto.StateVersion(height=header.height, lineage=header.lineage)
        for method, request in [
            ("GetRecords", proto.GetRecordsRequest(keys=[bytes(32)], height=header.height)),
            ("CheckTransactions", proto.CheckTransactionsRequest(transactions=[create_payment(header.height)], parent=parent)),
        ]:
            try:
                getattr(stub, method)(request, timeout=10)
            except grpc.RpcError as error:
                refusals.append((method, header.height, get_error_kind(error)))
    return refusals


def query_after_change(is_control):
    is_move = "--move" in sys.argv
    with Cluster("--shards=1", "--partitions=1", f"--replicas={1 if is_move else 3}", "--coordinators=1") as cluster:
        headers = cluster.commit_blocks(1, LAST_HEIGHT)[-3:]
        if refusals := list_refusals(cluster, headers):
            raise SetupError(f"queries fail before the change: {refusals}")
        if not is_control:
            cluster.run_command("cluster", *(["move", "state-0-0"] if is_move else ["split"]))
            cluster.start_missing_nodes()
        cluster.run_command("cluster", "wait", "--timeout=60s")
        cluster.client.wait_until_ready()
        refusals = list_refusals(cluster, headers)
        return any(kind == "not_retained" for *_, kind in refusals), f"at committed height {LAST_HEIGHT}, the refusals are {refusals}"


run_scenario(query_after_change)
