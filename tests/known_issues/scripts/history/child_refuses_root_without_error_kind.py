"""After a split, `GetSubtreeRoot` at a height that a child has copied fails with OUT_OF_RANGE and without the trailers that docs/api.md
gives every refusal. The control asks for a height that was committed after the split."""

import kiroa
import grpc
from kiroa.v1 import kiroa_pb2 as proto

from cluster_fixture import Cluster, get_error_kind, run_scenario


def query_root(is_control):
    with Cluster("--shards=2", "--partitions=1") as cluster:
        cluster.commit_blocks(1, 100)
        cluster.run_command("cluster", "split")
        cluster.start_missing_nodes()
        cluster.run_command("cluster", "wait", "--timeout=60s")
        cluster.commit_blocks(101, 110)
        with kiroa.Client(cluster.directory) as cluster.client:
            stub, height = cluster.get_stub("state-0-1000"), 105 if is_control else 5
            try:
                stub.GetSubtreeRoot(proto.GetSubtreeRootRequest(height=height), timeout=10)
            except grpc.RpcError as error:
                return get_error_kind(
                    error
                ) != "not_retained", f"the root at height {height} of 110 was refused with {get_error_kind(error)}: {error.details()}"
        return False, f"the root at height {height} of 110 was returned"


run_scenario(query_root)
