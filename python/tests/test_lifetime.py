"""Closing a client or a generator, and forking beside a client."""

import itertools
import os
import queue
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import TIMEOUT_SECONDS, wait_until

import kiroa
from kiroa._source import BlockSources

FORK_PROGRAM = """
import multiprocessing, sys, time
import kiroa

def query_status(_):
    try:
        with kiroa.Client(sys.argv[1]) as client:
            return client.get_status().coordinator
    except kiroa.KiroaError as error:
        return "refused" if "fork" in str(error) else str(error)

def run_workers():
    with multiprocessing.get_context("fork").Pool(4) as pool:
        print(*set(pool.map(query_status, range(8))))

with kiroa.Client(sys.argv[1]) as client:
    run_workers()
    client.prepare_uploads()
    run_workers()
    for _ in range(200):
        worker = multiprocessing.get_context("fork").Process(target=time.sleep, args=[0.01])
        worker.start()
        client.get_config()
        worker.join()
        assert worker.exitcode == 0, worker.exitcode
run_workers()
"""

CLOSED_CHANNEL_PROGRAM = """
import sys
import kiroa, pytest
from kiroa.v1 import kiroa_pb2, kiroa_pb2_grpc

with kiroa.Client(sys.argv[1]) as client, client.open_channel("coordinator-0") as channel:
    stub = kiroa_pb2_grpc.CoordinatorStub(channel)
with pytest.raises(ValueError, match="closed"):
    stub.GetStatus(kiroa_pb2.GetStatusRequest())
"""

EXIT_PROGRAM = """
import queue, sys
import kiroa, kiroa._source

kiroa._source._HANDOVER_TIMEOUT_SECONDS = 3600
blocks = queue.Queue()
blocks.put(kiroa.Block(1, bytes(32), []))
results = kiroa.Client(sys.argv[1]).submit_blocks(iter(blocks.get, None))
next(results)
"""


def iter_queue(blocks, is_waiting):
    """Sets `is_waiting` whenever the reader asks for a block."""
    while True:
        is_waiting.set()
        if (block := blocks.get()) is None:
            return
        yield block


def test_close_ends_a_waiting_feed_and_an_idle_submitter(start_cluster, dense):
    client = start_cluster("--set storage.is_feed_enabled=true").open_client()
    blocks = queue.Queue()
    blocks.put(dense.blocks[0])
    generators = [client.submit_blocks(iter(blocks.get, None)), client.stream_changes(1)]
    for generator in generators:
        next(generator)
    executor = ThreadPoolExecutor()
    calls = [executor.submit(next, generator) for generator in generators]
    client.close()
    for call in calls:
        with pytest.raises(ValueError, match="closed"):
            call.result(TIMEOUT_SECONDS)
    with pytest.raises(ValueError, match="closed"):
        next(client.stream_changes(1))


def test_ended_submitter_leaves_later_blocks_in_its_queue(start_cluster, dense):
    cluster, blocks = start_cluster(), queue.Queue()
    client = cluster.open_client()
    blocks.put(dense.blocks[0])
    closed, failed = (client.submit_blocks(iter(blocks.get, None)) for _ in range(2))
    earlier_threads = set(threading.enumerate())
    next(closed)
    (reader,) = (
        it for it in set(threading.enumerate()) - earlier_threads if "_read_input" in it.name
    )
    closed.close()
    blocks.put(dense.blocks[2])
    reader.join(TIMEOUT_SECONDS)
    assert blocks.qsize() == 1
    with pytest.raises(kiroa.ApiError) as failure:
        next(failed)
    assert failure.value.kind == "height_gap"
    for block in [*dense.blocks[1:4], None]:
        blocks.put(block)
    results = cluster.open_client().submit_blocks(iter(blocks.get, None))
    dense.assert_results(list(results), range(2, 5))


def test_exit_does_not_wait_for_the_reader_of_an_open_submitter(start_cluster):
    command = [sys.executable, "-c", EXIT_PROGRAM, start_cluster().directory]
    subprocess.run(command, check=True, timeout=TIMEOUT_SECONDS)


def test_reader_waits_for_no_item_of_a_queue_that_is_shut_down():
    blocks = queue.Queue()
    # `Queue.shutdown` of Python 3.13 sets this attribute, and `get` then raises an exception.
    blocks.is_shutdown = True
    source = BlockSources().get_source(iter(blocks.get, None))
    reader = threading.Thread(target=source._wait_for_item, args=[lambda: False], daemon=True)
    reader.start()
    reader.join(TIMEOUT_SECONDS)
    assert not reader.is_alive()


def test_kept_block_waits_for_no_further_item_of_its_queue(dense):
    sources, blocks = BlockSources(), queue.Queue()
    source = sources.get_source(iter(blocks.get, None))
    sources.keep_block(source, dense.blocks[0])
    with ThreadPoolExecutor() as executor:
        result = executor.submit(next, source.iter_blocks(lambda: False))
        try:
            assert result.result(TIMEOUT_SECONDS) == dense.blocks[0]
        finally:
            blocks.put(None)


def test_block_that_arrives_after_a_generator_is_closed_goes_to_the_next_one(start_cluster, dense):
    client, blocks, is_waiting = start_cluster().open_client(), queue.Queue(), threading.Event()
    source = iter_queue(blocks, is_waiting)
    results = client.submit_blocks(source)
    with ThreadPoolExecutor() as executor:
        first_result = executor.submit(next, results)
        assert is_waiting.wait(TIMEOUT_SECONDS)
        is_waiting.clear()
        blocks.put(dense.blocks[0])
        dense.assert_results([first_result.result()], range(1, 2))
    assert is_waiting.wait(TIMEOUT_SECONDS)
    results.close()
    for block in [*dense.blocks[1:4], None]:
        blocks.put(block)
    dense.assert_results(list(client.submit_blocks(source)), range(2, 5))


def test_block_that_a_failed_submitter_takes_from_a_queue_fills_the_gap(start_cluster, dense):
    cluster, blocks, is_waiting = start_cluster(), queue.Queue(), threading.Event()
    client = cluster.open_client(timeout=10)
    results = client.submit_blocks(iter_queue(blocks, is_waiting))
    blocks.put(dense.blocks[0])
    next(results)
    cluster.kill_node("coordinator-0")
    blocks.put(dense.blocks[1])
    with pytest.raises(kiroa.ClusterTimeoutError):
        next(results)
    blocks.put(dense.blocks[2])
    wait_until("the reader of the failed call takes the block", blocks.empty)
    for block in (dense.blocks[3], None):
        blocks.put(block)
    cluster.start_node("coordinator-0")
    cluster.open_client().wait_until_ready()
    source = itertools.chain([dense.blocks[1]], iter_queue(blocks, is_waiting))
    dense.assert_results(list(client.submit_blocks(source)), range(2, 5))


def test_forked_worker_gets_an_error_only_beside_a_connected_client(start_cluster):
    command = [sys.executable, "-c", FORK_PROGRAM, start_cluster().directory]
    environment = {name: value for name, value in os.environ.items() if "GRPC" not in name}
    output = subprocess.check_output(command, text=True, timeout=TIMEOUT_SECONDS, env=environment)
    assert output.split() == ["coordinator-0", "refused", "coordinator-0"]


def test_call_on_a_closed_channel_raises_an_error(start_cluster):
    command = [sys.executable, "-c", CLOSED_CHANNEL_PROGRAM, start_cluster().directory]
    subprocess.run(command, check=True, timeout=TIMEOUT_SECONDS)
