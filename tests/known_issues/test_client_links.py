"""The issues of clients with a long round trip."""

import time
from itertools import islice

import kiroa
import pytest
from proxy import ProxiedBundle
from support import run_command

from expectation import check_goal, expect_known_issue

ROUND_TRIP_SECONDS = 0.6
SLOT_SECONDS = 0.3


@pytest.fixture
def cluster(create_cluster, tmp_path):
    """A running cluster at height 0, with 30 blocks in `tmp_path / "blocks.bin"`."""
    genesis, blocks = tmp_path / "genesis.json", tmp_path / "blocks.bin"
    flags = "--accounts 20000 --block-count 30 --transactions 2000"
    run_command("generate", "--genesis", genesis, "--blocks", blocks, *flags.split())
    flags = "--shards 1 --partitions 2 --replicas 3 --set storage.is_feed_enabled=true"
    cluster = create_cluster(flags, genesis)
    cluster.start_all_nodes()
    return cluster


@expect_known_issue(is_deterministic=False)
def test_feed_with_a_long_round_trip_is_faster_than_the_cadence(cluster, tmp_path):
    run_command("submit", "--dir", cluster.directory, "--blocks", tmp_path / "blocks.bin")
    bundle = ProxiedBundle(cluster, "state-", delay_seconds=ROUND_TRIP_SECONDS / 2)
    with kiroa.Client(bundle.directory) as client:
        feed = client.stream_changes(1)
        next(feed)
        start_time = time.monotonic()
        blocks = list(islice(feed, 29))
        seconds = time.monotonic() - start_time
    assert [block.header.height for block in blocks] == list(range(2, 31))
    check_goal(seconds < len(blocks) * SLOT_SECONDS, f"29 blocks took {seconds:.1f} s")


@expect_known_issue(is_deterministic=True)
def test_result_stream_with_a_long_backlog_is_as_fast_as_unpaced_commits(cluster):
    for node in cluster.nodes:
        cluster.kill_node(node)
    for node in cluster.nodes:
        cluster.start_node(node, "--inject-latency=20ms")
    client = cluster.open_client()
    client.wait_until_ready()
    blocks = [kiroa.Block.from_transactions(height, bytes(32), []) for height in range(1, 801)]
    start_time = time.monotonic()
    list(client.submit_blocks(blocks, max_pending_blocks=32))
    commit_time = time.monotonic()
    assert len(list(islice(client.stream_results(1), len(blocks)))) == len(blocks)
    ratio = (time.monotonic() - commit_time) / (commit_time - start_time)
    check_goal(ratio < 1, f"the stream took {ratio:.1f} times as long as the commits")
