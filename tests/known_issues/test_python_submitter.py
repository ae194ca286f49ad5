"""The issue of a generator that Python cannot interrupt."""

import queue
import time

from expectation import check_goal, expect_known_issue


@expect_known_issue(is_deterministic=True)
def test_ended_submitter_takes_no_block_from_a_generator(create_cluster, dense):
    cluster = create_cluster("--shards 1 --partitions 1")
    cluster.start_all_nodes()
    client, source = cluster.open_client(3), queue.Queue()
    source.put(dense.blocks[0])
    results = client.submit_blocks(block for block in iter(source.get, None))
    next(results)
    results.close()
    source.put(dense.blocks[1])
    time.sleep(1)
    check_goal(source.qsize() == 1, "the ended submitter took a block")
