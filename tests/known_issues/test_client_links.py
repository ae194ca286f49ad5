"""The issue of a result stream with a long round trip."""

import time
from itertools import islice

import kiroa
from expectation import check_goal, expect_known_issue


@expect_known_issue(is_deterministic=False)
def test_result_stream_with_a_long_backlog_is_as_fast_as_unpaced_commits(create_cluster):
    cluster = create_cluster(
        "--shards 1 --partitions 2 --replicas 3 --set storage.is_feed_enabled=true"
    )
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
