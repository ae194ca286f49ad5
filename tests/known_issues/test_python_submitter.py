"""The issue of a generator that Python cannot interrupt."""

from threading import Event

from support import TIMEOUT_SECONDS

from expectation import check_goal, expect_known_issue


@expect_known_issue(is_deterministic=True)
def test_ended_submitter_takes_no_block_from_a_generator(create_cluster, dense):
    cluster = create_cluster("--shards 1 --partitions 1")
    cluster.start_all_nodes()
    is_waiting, is_released, is_taken = Event(), Event(), Event()

    def generate_blocks():
        yield dense.blocks[0]
        is_waiting.set()
        is_released.wait()
        is_taken.set()
        yield dense.blocks[1]

    results = cluster.open_client().submit_blocks(generate_blocks())
    next(results)
    assert is_waiting.wait(TIMEOUT_SECONDS)
    results.close()
    is_released.set()
    check_goal(not is_taken.wait(TIMEOUT_SECONDS), "the ended submitter took a block")
