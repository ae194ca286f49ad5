"""An interleaved block waits for its predecessor from any stream, without blocking it.

Trigger: 16 interleaved streams share a connection, and the one with block 1 starts 2 s late.
Control (--control): that stream has its own connection.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import grpc
from kiroa.v1 import kiroa_pb2 as proto
from ledger_model import Block
from local_cluster import NICENESS_SETTINGS, Cluster, parse_error, run_scenario

STREAM_COUNT, BLOCKS_PER_STREAM, DELAY_S = 16, 8, 2
BATCHES = ((b"\xff" * (64 << 10),) * 32,)


def check_shared_connection(is_control):
    with Cluster(settings=NICENESS_SETTINGS) as cluster:
        shared_stub, first_latencies = cluster.get_stub("coordinator-0", "shared"), []

        def run_stream(index):
            stub = (
                cluster.get_stub("coordinator-0", "separate")
                if is_control and index == 0
                else shared_stub
            )
            time.sleep(DELAY_S if index == 0 else 0)
            heights, start = (
                range(index + 1, STREAM_COUNT * BLOCKS_PER_STREAM + 1, STREAM_COUNT),
                time.monotonic(),
            )
            requests = (
                proto.SubmitRequest(
                    block=proto.Block(encoded=Block(it, bytes(32), BATCHES).encode()),
                    is_interleaved=True,
                )
                for it in heights
            )
            try:
                for result in stub.SubmitBlocks(requests, timeout=60):
                    if result.header.version.height == 1:
                        first_latencies.append(round(time.monotonic() - start, 2))
                return "committed"
            except grpc.RpcError as error:
                return parse_error(error)["kind"] or error.code().name

        with ThreadPoolExecutor(STREAM_COUNT) as executor:
            outcomes = Counter(executor.map(run_stream, range(STREAM_COUNT)))
        height = cluster.find_leader()[1].committed.version.height
        return (
            outcomes["timeout"] > 0,
            f"streams: {dict(outcomes)}; block 1 took {first_latencies} s; committed {height} of {STREAM_COUNT * BLOCKS_PER_STREAM}",
        )


if __name__ == "__main__":
    run_scenario(check_shared_connection)
