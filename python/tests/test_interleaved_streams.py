"""Interleaved block streams that share one connection."""

import time
from concurrent.futures import ThreadPoolExecutor

from blake3 import blake3

import kiroa
from kiroa.v1 import kiroa_pb2 as proto
from kiroa.v1.kiroa_pb2_grpc import CoordinatorStub

STREAM_COUNT, BLOCK_COUNT = 16, 128
NICENESS_FLAGS = " ".join(f"--set threads.{it}_nice=0" for it in ("critical", "bulk", "background"))


def test_waiting_streams_do_not_hold_back_their_predecessor(start_cluster):
    # No waiting stream times out and frees its window, so block 1 would be held back for ever.
    cluster = start_cluster(f"{NICENESS_FLAGS} --set coordinator.request_timeout=10m")
    run_interleaved_streams(cluster)


def run_interleaved_streams(cluster):
    """Sends block 1 after the other streams have filled their windows. Every block must commit."""
    batches = [kiroa.encode_batch([b"\xff" * (64 << 10)] * 32)]
    requests, lineage = {}, cluster.open_client().get_status().committed.lineage
    for height in range(1, BLOCK_COUNT + 1):
        block = kiroa.Block(height, bytes(32), batches)
        requests[height] = proto.SubmitRequest(
            block=proto.Block(encoded=block.encode()), is_interleaved=True, parent_lineage=lineage
        )
        lineage = blake3(lineage + block.compute_hash()).digest()

    def run_stream(first_height):
        if first_height == 1:
            # The other streams fill their windows meanwhile.
            time.sleep(2)
        heights = range(first_height, BLOCK_COUNT + 1, STREAM_COUNT)
        results = CoordinatorStub(channel).SubmitBlocks(map(requests.get, heights), timeout=60)
        assert [result.header.version.height for result in results] == list(heights)

    with (
        cluster.open_client().open_channel("coordinator-0") as channel,
        ThreadPoolExecutor(STREAM_COUNT) as executor,
    ):
        list(executor.map(run_stream, range(1, STREAM_COUNT + 1)))
