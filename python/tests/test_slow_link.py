"""Submitters, feed subscribers and an export behind a slow link."""

import os
import threading
from itertools import islice
from pathlib import Path

import grpc
import pytest
from proxy import ProxiedBundle
from support import TIMEOUT_SECONDS, run_command, wait_for_changes

import kiroa
from kiroa._feed_download import Download
from kiroa._feed_selection import ReplicaSelection
from kiroa.v1.kiroa_pb2 import GetChangesResponse, PartitionChanges
from kiroa.v1.kiroa_pb2_grpc import StateStub

BYTES_PER_SECOND = 100_000


def create_slow_bundle(cluster, name_prefix="state-"):
    return ProxiedBundle(cluster, name_prefix, bytes_per_second=BYTES_PER_SECOND)


@pytest.fixture
def start_with_blocks(create_cluster, tmp_path):
    """Returns a function that starts a cluster and commits the blocks of `kiroa generate`."""

    def start(replica_count, generate_flags, init_flags="--partitions 1"):
        genesis, blocks = tmp_path / "genesis.json", tmp_path / "blocks.bin"
        run_command("generate", "--genesis", genesis, "--blocks", blocks, *generate_flags.split())
        flags = f"--shards 1 {init_flags} --replicas {replica_count}"
        cluster = create_cluster(f"{flags} --set storage.is_feed_enabled=true", genesis)
        cluster.start_all_nodes()
        run_command("submit", "--dir", cluster.directory, "--blocks", blocks)
        return cluster

    return start


# The transfer of one large block outlasts the timeout.
@pytest.mark.parametrize(("block_count", "transaction_count"), [(200, 200), (2, 20_000)])
def test_subscriber_with_a_backlog_gets_blocks_over_a_slow_link(
    start_with_blocks, block_count, transaction_count
):
    flags = f"--accounts 10000 --block-count {block_count} --transactions {transaction_count}"
    cluster = start_with_blocks(1, flags)
    expected_blocks = list(islice(cluster.open_client().stream_changes(1), 1 + block_count // 20))
    with kiroa.Client(create_slow_bundle(cluster).directory, timeout=5) as client:
        assert list(islice(client.stream_changes(1), len(expected_blocks))) == expected_blocks


def test_subscriber_with_a_backlog_leaves_a_slow_replica(start_with_blocks, monkeypatch):
    cluster = start_with_blocks(3, "--accounts 10000 --block-count 200 --transactions 200")
    bundle = create_slow_bundle(cluster, "state-0-0")
    monkeypatch.setattr("random.choice", min)
    monkeypatch.setattr("kiroa._feed._SELECTION_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    create_request, nodes, requests = Download.create_request, [], []

    def record_request(download, node, start_height):
        nodes.append(node)
        requests.append(create_request(download, node, start_height))
        return requests[-1]

    monkeypatch.setattr(Download, "create_request", record_request)
    with kiroa.Client(bundle.directory) as client:
        blocks = list(islice(client.stream_changes(1), 200))
    byte_count = sum(33 + len(value) for block in blocks for value in block.records.values())
    assert 0 < bundle.byte_counts.total() < byte_count
    switch_index = next(index for index, node in enumerate(nodes) if node != "state-0-0")
    # The first measurement takes about 20 blocks.
    assert requests[switch_index].start_height < 50
    # Only a failed call, whose request is then repeated, resets the size.
    previous, request = requests[switch_index - 1 : switch_index + 1]
    assert request.max_bytes >= previous.max_bytes or request.start_height == previous.start_height


def test_partitions_share_the_round_trips_of_a_backlog(start_with_blocks, monkeypatch):
    # An answer has about 8 blocks, and those of different partitions end at different heights.
    flags = "--accounts 10000 --block-count 100 --transactions 100"
    cluster = start_with_blocks(1, flags, "--partitions 16 --set storage.step_bytes=10000")
    create_request, barrier = Download.create_request, threading.Barrier(15)
    downloads, blocks, awaited_indexes = set(), [], set()

    def record_request(download, node, start_height):
        # Once the first partition has shown the backlog, the others must start concurrently.
        if downloads and download not in downloads:
            barrier.wait(TIMEOUT_SECONDS)
        downloads.add(download)
        awaited_indexes.add(len(blocks))
        return create_request(download, node, start_height)

    monkeypatch.setattr(Download, "create_request", record_request)
    feed = cluster.open_client().stream_changes(1)
    while len(blocks) < 100:
        blocks.append(next(feed))
    assert len(awaited_indexes) < 30


def test_distant_subscriber_needs_fewer_round_trips_than_the_cadence_allows(
    start_with_blocks, monkeypatch
):
    block_count, slot_seconds, round_trip_seconds = 30, 0.3, 0.6
    cluster = start_with_blocks(
        3, f"--accounts 20000 --block-count {block_count} --transactions 2000"
    )
    accept_response, start_heights = Download.accept_response, []

    class CallRecorder(grpc.UnaryUnaryClientInterceptor):
        def intercept_unary_unary(self, continuation, details, request):
            start_heights.append(request.start_height)
            return continuation(details, request)

    def accept_distant_response(download, node, response, _, timeout):
        return accept_response(download, node, response, round_trip_seconds, timeout)

    monkeypatch.setattr(Download, "accept_response", accept_distant_response)
    monkeypatch.setattr(
        "kiroa._feed.StateStub",
        lambda channel: StateStub(grpc.intercept_channel(channel, CallRecorder())),
    )
    client = cluster.open_client()
    for node in "state-0-0", "state-0-1", "state-0-2":
        wait_for_changes(client, node, block_count)
    blocks = list(islice(client.stream_changes(1), block_count))
    assert [block.header.height for block in blocks] == list(range(1, block_count + 1))
    # The probes of a replica's height run in the background.
    call_count = sum(height <= block_count for height in start_heights)
    assert 0 < call_count * round_trip_seconds < block_count * slot_seconds


def test_lagging_subscriber_measures_each_replica_and_selects_the_fastest(monkeypatch):
    monkeypatch.setattr("kiroa._feed_selection._LIFETIME_STEP_SECONDS", 60)
    selection = ReplicaSelection()
    assert not selection.record_answer("a", 9, block_count=1, lag=0)
    for node, wait_time, block_count in ("a", 2, 1), ("b", 3, 10), ("c", 1, 1):
        assert selection.select_replica("abc") == node
        assert not selection.record_answer(node, 1, block_count, lag=100)
        assert selection.record_answer(node, wait_time, block_count, lag=100)
    assert selection.select_replica("abc") == "b"


def test_replicas_share_a_size_limit_until_their_calls_fail():
    response = GetChangesResponse(blocks=[PartitionChanges(records=bytes(10_000))])
    download, byte_count = Download(), response.ByteSize()
    download.reset_size("b")
    for node, duration in ("a", 1), ("b", 2):
        download.accept_response(node, response, duration, timeout=24)
    limits = [download.create_request(node, 1).max_bytes for node in "abc"]
    assert limits == [8 * byte_count, 4 * byte_count, 8 * byte_count]
    download.reset_size("c")
    assert {download.create_request(node, 1).max_bytes for node in "abc"} == {16 << 10}


def test_export_does_not_repeat_the_request_for_a_piece_that_is_arriving(
    start_with_blocks, tmp_path
):
    bundle = create_slow_bundle(
        start_with_blocks(3, "--accounts 30000 --block-count 1 --transactions 1")
    )
    run_command("snapshot", "export", "--dir", bundle.directory, "--file", tmp_path / "snapshot")
    *_, other_bytes, source_bytes = sorted(bundle.byte_counts.values())
    # The piece takes over a third of the default timeout of 30 s.
    assert source_bytes > 10 * BYTES_PER_SECOND
    assert other_bytes < BYTES_PER_SECOND


def test_block_commits_after_its_connection_has_stalled_at_a_proxy(start_cluster, dense):
    bundle = ProxiedBundle(start_cluster(), "coordinator-")
    with kiroa.Client(bundle.directory) as client:
        client.submit_block(dense.blocks[0])
        bundle.stall_connections()
        dense.assert_results([client.submit_block(dense.blocks[1])], range(2, 3))


@pytest.fixture
def large_block():
    """It takes 28 s at `BYTES_PER_SECOND`, and has no signatures to verify."""
    transactions = [b"\xff" + os.urandom(1400) for _ in range(2000)]
    return kiroa.Block.from_transactions(1, bytes(32), transactions)


def test_python_commits_a_whole_block_that_takes_half_its_timeout(start_cluster, large_block):
    bundle = create_slow_bundle(start_cluster(), "coordinator-")
    with kiroa.Client(bundle.directory, is_direct_upload_enabled=False) as client:
        assert client.submit_block(large_block).header.height == 1


def test_rust_commits_a_whole_block_that_takes_half_its_timeout(
    start_cluster, large_block, tmp_path
):
    cluster, blocks = start_cluster(), tmp_path / "blocks.bin"
    kiroa.write_block_file(blocks, [large_block])
    bundle = create_slow_bundle(cluster, "coordinator-")
    run_command("submit", "--dir", bundle.directory, "--blocks", blocks, "--through-coordinator")
    assert cluster.open_client().get_status().committed.height == 1


def test_feed_continues_after_its_connection_has_stalled_at_a_proxy(
    start_cluster, dense, monkeypatch
):
    cluster = start_cluster("--replicas 3 --set storage.is_feed_enabled=true")
    bundle, submitter = ProxiedBundle(cluster, "state-0-0"), cluster.open_client()
    monkeypatch.setattr("random.choice", min)
    with kiroa.Client(bundle.directory, timeout=TIMEOUT_SECONDS) as client:
        feed = client.stream_changes(1)
        for block in dense.blocks[:2]:
            assert submitter.submit_block(block).header == next(feed).header
            bundle.stall_connections()


def test_replica_does_not_read_a_block_again_for_each_fragment(start_with_blocks, monkeypatch):
    cluster = start_with_blocks(1, "--accounts 10000 --block-count 1 --transactions 4000")
    monkeypatch.setattr("kiroa._feed_download._MIN_RESPONSE_BYTES", 1000)
    monkeypatch.setattr("kiroa._feed_download._MAX_GROWTH_FACTOR", 0.5)

    def count_read_bytes():
        return int(Path(f"/proc/{cluster.processes['state-0-0'].pid}/io").read_text().split()[1])

    initial_bytes = count_read_bytes()
    block = next(cluster.open_client().stream_changes(1))
    block_bytes = sum(33 + len(value) for value in block.records.values())
    fragment_count = block_bytes / 1000
    assert count_read_bytes() - initial_bytes < block_bytes * fragment_count / 4
