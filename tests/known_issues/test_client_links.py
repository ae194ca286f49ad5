"""The speed of a result stream with a long round trip."""

import time
from itertools import islice

import pytest

import kiroa

LATENCY_SECONDS = 0.02


@pytest.mark.benchmark
def test_result_stream_with_a_long_backlog_needs_no_round_trip_for_each_result(create_cluster):
    cluster = create_cluster(
        "--shards 1 --partitions 2 --replicas 3 --set storage.is_feed_enabled=true"
    )
    for node in cluster.nodes:
        cluster.start_node(node, f"--inject-latency={LATENCY_SECONDS * 1000:.0f}ms")
    client = cluster.open_client()
    client.wait_until_ready()
    blocks = [kiroa.Block.from_transactions(height, bytes(32), []) for height in range(1, 801)]
    list(client.submit_blocks(blocks, max_pending_blocks=32))
    start_time = time.monotonic()
    assert len(list(islice(client.stream_results(1), len(blocks)))) == len(blocks)
    round_trip_count = (time.monotonic() - start_time) / (2 * LATENCY_SECONDS)
    observation = f"{len(blocks)} results took {round_trip_count:.0f} round trips"
    assert round_trip_count < len(blocks) / 2, observation
