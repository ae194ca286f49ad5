"""The speed of a result stream with a long round trip."""

import http.client
import re
import ssl
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import islice

import pytest
from support import wait_until

import kiroa

LATENCY_SECONDS = 0.02
BLOCK_COUNT = 800


@pytest.fixture
def cluster(create_cluster):
    """The coordinator has only the last 256 results, and asks a replica for each earlier one."""
    cluster = create_cluster(
        "--shards 1 --partitions 2 --replicas 3 --set storage.is_feed_enabled=true"
    )
    for node in cluster.nodes:
        cluster.start_node(node, f"--inject-latency={LATENCY_SECONDS * 1000:.0f}ms")
    client = cluster.open_client()
    client.wait_until_ready()
    heights = range(1, BLOCK_COUNT + 1)
    blocks = [kiroa.Block.from_transactions(height, bytes(32), []) for height in heights]
    list(client.submit_blocks(blocks, max_pending_blocks=32))
    return cluster


def stream_backlog(client):
    assert len(list(islice(client.stream_results(1), BLOCK_COUNT))) == BLOCK_COUNT


def count_pending_requests(cluster) -> int:
    credentials = cluster.directory / "credentials"
    context = ssl.create_default_context(cafile=credentials / "ca.crt")
    context.check_hostname = False
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    context.load_cert_chain(credentials / "query.crt", credentials / "query.key")
    nodes = tomllib.loads((cluster.directory / "cluster.toml").read_text())["nodes"]
    port = nodes["coordinator-0"]["port"]
    with closing(http.client.HTTPSConnection("127.0.0.1", port, context=context)) as connection:
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    return int(re.search(r"^kiroa_pending_requests (\d+)", text, re.MULTILINE)[1])


def test_result_stream_with_a_backlog_has_concurrent_requests_at_the_coordinator(cluster):
    client = cluster.open_client()
    with ThreadPoolExecutor(1) as executor:
        stream = executor.submit(stream_backlog, client)

        def is_reading_ahead():
            nonlocal stream
            if stream.done():
                stream.result()
                stream = executor.submit(stream_backlog, client)
            return count_pending_requests(cluster) > 8

        wait_until("the coordinator requests later results", is_reading_ahead)
        stream.result()


@pytest.mark.benchmark
def test_result_stream_with_a_long_backlog_needs_no_round_trip_for_each_result(cluster):
    client = cluster.open_client()
    client.wait_until_ready()
    start_time = time.monotonic()
    stream_backlog(client)
    round_trip_count = (time.monotonic() - start_time) / (2 * LATENCY_SECONDS)
    observation = f"{BLOCK_COUNT} results took {round_trip_count:.0f} round trips"
    assert round_trip_count < BLOCK_COUNT / 2, observation
