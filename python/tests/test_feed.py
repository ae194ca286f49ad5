"""The change feed, and the example indexer."""

import dataclasses
import shutil
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing
from itertools import islice

import grpc
import pytest
from given_up_blocks import (
    FLAGS,
    OLD_HEIGHT,
    RECOVERED_REPLICAS,
    give_up_blocks,
    start_with_two_histories,
    wait_for_changes,
)
from support import PROGRAM, REPOSITORY, TIMEOUT_SECONDS, Cluster, start_process, wait_until

import kiroa
from kiroa.v1.kiroa_pb2 import GetChangesRequest
from kiroa.v1.kiroa_pb2_grpc import StateStub

FEED = "--set storage.is_feed_enabled=true"
# The log is truncated after every few blocks.
SHORT_LOG = (
    "--set storage.retained_block_count=1 --set storage.log_segment_bytes=4096 "
    "--set storage.min_checkpoint_log_bytes=1 --set storage.checkpoint_log_percent=0"
)


def test_changes_are_the_proven_values_after_every_replica_was_replaced(start_cluster, dense):
    cluster = start_cluster(f"--replicas 3 {FEED} {SHORT_LOG} --set storage.retained_duration=1h")
    client = cluster.open_client()
    list(client.submit_blocks(dense.blocks[:6]))
    live = client.stream_changes(1)
    blocks = list(islice(live, 6))
    assert blocks[0].records
    for block in blocks:
        proven = client.get_records(block.records, height=block.header.height).records
        assert block.records == {record.key: record.value for record in proven}

    for replica in range(3):
        node = f"state-0-{replica}"
        cluster.kill_node(node)
        shutil.rmtree(cluster.directory / "data" / node)
        (cluster.directory / f"{node}.log").unlink()
        client.submit_block(dense.blocks[6 + replica])
        blocks.append(next(live))
        cluster.start_node(node)
        log_path = cluster.directory / f"{node}.log"
        wait_until(f"{node} votes", lambda path=log_path: "admitted as a" in path.read_text())
    dense.assert_results(blocks, range(1, 10))
    assert list(islice(cluster.open_client(role="query").stream_changes(1), 9)) == blocks


def test_streams_refuse_to_skip_a_block_that_is_not_retained(start_cluster, dense):
    cluster = start_cluster(f"{FEED} {SHORT_LOG}")
    client = cluster.open_client()
    list(client.submit_blocks(dense.blocks))
    # Only the disk then has receipts.
    empty_blocks = (
        kiroa.Block(len(dense.blocks) + 1 + index, bytes(32), []) for index in range(400)
    )
    last_height = list(client.submit_blocks(empty_blocks))[-1].header.height
    wait_until("the receipts are gone", lambda: client.get_result(1).receipts is None)
    for stream in client.stream_changes(1), client.stream_results(1):
        with pytest.raises(kiroa.ApiError, match="height 1") as raised:
            next(stream)
        assert raised.value.kind == "not_retained"
    assert next(client.stream_results(1, require_receipts=False)).receipts is None
    last_block = next(client.stream_changes(last_height))
    assert (last_block.receipts, last_block.records) == (b"", {})


def test_feed_passes_a_silent_replica_and_takes_its_silence_for_no_refusal(start_cluster, dense):
    cluster = start_cluster(f"--replicas 3 {FEED}")
    cluster.open_client().submit_block(dense.blocks[0])
    client = cluster.open_client(timeout=5)
    cluster.pause_node("state-0-0")
    # Each feed starts at a random replica. No replica has changes of height 0.
    with ThreadPoolExecutor(21) as executor:
        refusal, *calls = (
            executor.submit(next, client.stream_changes(it)) for it in [0] + [1] * 20
        )
        for call in calls:
            dense.assert_results([call.result()], range(1, 2))
        with pytest.raises(kiroa.ClusterTimeoutError, match="state-0-0"):
            refusal.result()


def test_feed_passes_a_resumed_replica_with_given_up_blocks(dense, tmp_path):
    with ExitStack() as resources:
        cluster = Cluster(tmp_path / "cluster", dense.genesis_path, FLAGS, resources)
        header = give_up_blocks(cluster, dense)
        client = cluster.open_client()
        # Each feed starts at a random replica.
        for _ in range(40):
            assert next(client.stream_changes(OLD_HEIGHT + 1)).header == header


@pytest.mark.parametrize(
    ("is_rival_later", "has_recoveries"), [(True, True), (False, True), (False, False)]
)
def test_feed_follows_the_majority_of_two_recovered_histories_and_fails_without_one(
    dense, tmp_path, is_rival_later, has_recoveries
):
    with ExitStack() as resources:
        executor = resources.enter_context(ThreadPoolExecutor(20))
        cluster = Cluster(tmp_path / "cluster", dense.genesis_path, FLAGS, resources)
        start_with_two_histories(cluster, dense, is_rival_later, has_recoveries)
        client, height = cluster.open_client(), OLD_HEIGHT + 1
        # Each feed starts at a random replica.
        for _ in range(30):
            dense.assert_results([next(client.stream_changes(height))], range(height, height + 1))
        cluster.kill_node("state-0-1")
        client = cluster.open_client(timeout=5)
        # The rival answers without blocks at `height + 1`.
        heights = [height, height + 1] if has_recoveries else [height]
        calls = [executor.submit(next, client.stream_changes(it)) for it in heights * 5]
        for call in calls:
            with pytest.raises(kiroa.ClusterTimeoutError):
                call.result(TIMEOUT_SECONDS)


def test_earlier_failures_do_not_extend_the_timeout_of_the_epoch_check(
    start_cluster, dense, monkeypatch
):
    check_timeouts = set()

    class TimeoutRecorder(grpc.UnaryUnaryClientInterceptor):
        def intercept_unary_unary(self, continuation, details, request):
            if request.start_height > 1:
                check_timeouts.add(details.timeout)
            return continuation(details, request)

    cluster = start_cluster(f"--replicas 3 {FEED}")
    client = cluster.open_client()
    client.submit_block(dense.blocks[0])
    for node in "state-0-2", "state-1-0":
        wait_for_changes(client, node, 1)
    # The feed asks these two replicas first.
    cluster.kill_node("state-0-0")
    cluster.kill_node("state-0-1")
    monkeypatch.setattr("random.sample", lambda nodes, _: sorted(nodes))
    monkeypatch.setattr(
        "kiroa._feed.StateStub",
        lambda channel: StateStub(grpc.intercept_channel(channel, TimeoutRecorder())),
    )
    dense.assert_results([next(client.stream_changes(1))], range(1, 2))
    assert check_timeouts == {5}


def test_peers_that_were_silent_are_asked_about_the_next_answer(dense, tmp_path, monkeypatch):
    calls = []

    class CallRecorder(grpc.UnaryUnaryClientInterceptor):
        def intercept_unary_unary(self, continuation, details, request):
            calls.append(continuation(details, request))
            return calls[-1]

    with ExitStack() as resources:
        cluster = Cluster(tmp_path / "cluster", dense.genesis_path, FLAGS, resources)
        start_with_two_histories(cluster, dense, is_rival_later=False)
        # The feed starts at the rival, and each answer has at most one block.
        monkeypatch.setattr("random.sample", lambda nodes, _: sorted(nodes, reverse=True))
        monkeypatch.setattr("kiroa._feed_download._MIN_RESPONSE_BYTES", 200)
        monkeypatch.setattr("kiroa._feed_download._MAX_GROWTH_FACTOR", 0.5)
        # The round trip to every peer exceeds the short timeout.
        monkeypatch.setattr("kiroa._feed._SHORT_CHECK_TIMEOUT_SECONDS", -1)
        monkeypatch.setattr(
            "kiroa._feed.StateStub",
            lambda channel: StateStub(grpc.intercept_channel(channel, CallRecorder())),
        )
        feed = cluster.open_client().stream_changes(OLD_HEIGHT)
        for node in RECOVERED_REPLICAS:
            cluster.pause_node(node)
        blocks = [next(feed)]
        for node in RECOVERED_REPLICAS:
            cluster.resume_node(node)
        wait_until("no call is pending", lambda: all(call.done() for call in calls))
        blocks.append(next(feed))
        dense.assert_results(blocks, range(OLD_HEIGHT, OLD_HEIGHT + 2))


def test_client_timeout_does_not_shorten_the_wait_for_peers(start_cluster, dense, monkeypatch):
    cluster = start_cluster(f"--replicas 3 {FEED}")
    cluster.open_client().submit_block(dense.blocks[0])
    wait_for_changes(cluster.open_client(), "state-0-0", 1)
    cluster.pause_node("state-0-1")
    cluster.pause_node("state-0-2")
    monkeypatch.setattr("random.sample", lambda nodes, _: sorted(nodes))
    started_at = time.monotonic()
    next(cluster.open_client(timeout=3).stream_changes(1))
    assert time.monotonic() - started_at > 4.9


def test_receipts_command_takes_the_silence_of_a_replica_for_no_refusal(start_cluster, dense):
    cluster = start_cluster(f"--replicas 3 {SHORT_LOG}")
    client = cluster.open_client()
    empty_blocks = [kiroa.Block(height, bytes(32), []) for height in range(2, 400)]
    list(client.submit_blocks([dense.blocks[0], *empty_blocks]))

    def read_error() -> str:
        command = [PROGRAM, "receipts", "--dir", cluster.directory, "--height", "1"]
        return subprocess.run(command, capture_output=True, text=True, check=False).stderr

    wait_until("the receipts are gone", lambda: "no longer retained" in read_error())
    cluster.kill_node("state-0-2")
    assert "no answer from the cluster" in read_error()


def test_empty_answers_of_a_lagging_replica_do_not_hide_a_refusal(dense, tmp_path):
    with ThreadPoolExecutor(1) as executor, ExitStack() as resources:
        flags = "--shards 1 --partitions 1 --replicas 3"
        cluster = Cluster(tmp_path / "cluster", dense.genesis_path, flags, resources)
        cluster.start_all_nodes()
        cluster.kill_node("state-0-2")
        for block in dense.blocks[:3]:
            cluster.open_client().submit_block(block)
        cluster.kill_node("coordinator-0")
        cluster.start_node("state-0-2", "--trust-disk")
        # The other replicas refuse height 1, because the feed is disabled.
        call = executor.submit(next, cluster.open_client(timeout=5).stream_changes(1))
        with pytest.raises(kiroa.ClusterTimeoutError):
            call.result(40)


def test_refusal_of_a_given_up_height_does_not_end_the_wait_for_it(dense, tmp_path):
    with ThreadPoolExecutor(1) as executor, ExitStack() as resources:
        flags = "--shards 1 --partitions 1 --replicas 3"
        cluster = Cluster(tmp_path / "cluster", dense.genesis_path, flags, resources)
        data_directory = cluster.directory / "data"
        shutil.copytree(data_directory, tmp_path / "unused")
        cluster.start_all_nodes()
        client = cluster.open_client()
        client.submit_block(dense.blocks[0])

        def wait_for_code(node: str, code: grpc.StatusCode) -> None:
            def has_code() -> bool:
                with client.open_channel(node) as channel:
                    request = GetChangesRequest(start_height=1)
                    call = StateStub(channel).GetChanges.future(request, TIMEOUT_SECONDS)
                    return call.code() == code

            wait_until(f"{node} answers {code}", has_code)

        # It refuses height 1, because the feed is disabled.
        wait_for_code("state-0-2", grpc.StatusCode.INVALID_ARGUMENT)
        cluster.kill_node("coordinator-0")
        for node in RECOVERED_REPLICAS:
            cluster.kill_node(node)
            shutil.rmtree(data_directory / node)
            (tmp_path / "unused" / node).rename(data_directory / node)
            cluster.start_node(node, "--trust-disk")
            wait_for_code(node, grpc.StatusCode.OK)
        call = executor.submit(next, cluster.open_client(timeout=5).stream_changes(1))
        assert wait([call], 12).not_done, call.exception()


def test_replica_at_its_query_limit_answers_every_check_of_a_feed(start_cluster, dense):
    client = start_cluster(FEED).open_client()
    header = client.submit_block(dense.blocks[0]).header
    wait_for_changes(client, "state-0-0", 1)
    with client.open_channel("state-0-0") as channel:
        request = GetChangesRequest(start_height=2**64 - 1)
        # The limit on a client's queries is 64 calls for blocks.
        calls = [StateStub(channel).GetChanges.future(request, TIMEOUT_SECONDS) for _ in range(500)]
        assert {call.result().version.lineage for call in calls} == {header.lineage}


def test_feed_reads_the_only_running_replica(start_cluster, dense):
    cluster = start_cluster(f"--replicas 3 {FEED}")
    client = cluster.open_client(timeout=5)
    cluster.open_client().submit_block(dense.blocks[0])
    wait_for_changes(client, "state-0-2", 1)
    cluster.kill_node("state-0-0")
    cluster.pause_node("state-0-1")
    dense.assert_results([next(client.stream_changes(1))], range(1, 2))


def test_feed_of_a_cluster_without_the_option_names_it(start_cluster, dense):
    client = start_cluster().open_client()
    client.submit_block(dense.blocks[0])
    with pytest.raises(kiroa.ApiError, match="is_feed_enabled"):
        next(client.stream_changes(1))


def test_indexer_resumes_after_crashes_and_ends_at_the_proven_state(start_cluster, dense, tmp_path):
    cluster, database_path = start_cluster(FEED), tmp_path / "index.sqlite"
    client = cluster.open_client()
    command = [
        sys.executable,
        REPOSITORY / "python/examples/indexer.py",
        "--dir",
        cluster.directory,
    ]
    command += ["--blocks", dense.directory / "blocks.bin", "--database", database_path]

    def select_rows(query: str) -> list:
        with closing(sqlite3.connect(database_path)) as database:
            try:
                return database.execute(query).fetchall()
            except sqlite3.OperationalError:
                return []  # The indexer has not created its tables yet.

    for height in range(3, len(dense.blocks), 3):
        list(client.submit_blocks(dense.blocks[:height]))
        indexer = start_process(command, tmp_path / "indexer.log", cluster.resources)
        query = f"SELECT * FROM blocks WHERE height = {height - 2}"
        wait_until("the indexer advances", lambda query=query: select_rows(query))
        indexer.kill()
        indexer.wait()
    indexer = start_process(command, tmp_path / "indexer.log", cluster.resources)
    list(client.submit_blocks(dense.blocks))
    assert indexer.wait(TIMEOUT_SECONDS) == 0

    balances = {
        kiroa.derive_balance_key(address, asset): int(amount)
        for address, asset, amount in select_rows("SELECT * FROM balances")
    }
    state_root = bytes.fromhex(dense.expected[-1]["state_root"])
    proven = client.get_records(balances, state_root=state_root).records
    assert balances == {record.key: kiroa.decode_counter(record.value) for record in proven}

    # No balance is missing: every other changed counter is the nonce of a sender.
    expected_rows, nonce_keys = set(), set()
    for block in dense.blocks:
        statuses = map(kiroa.Status, dense.expected[block.height]["statuses"])
        for position, (encoded, status) in enumerate(
            zip(block.iter_transactions(), statuses, strict=True)
        ):
            if status != kiroa.Status.MALFORMED:
                transaction = kiroa.Transaction.decode(encoded)
                nonce_keys.add(kiroa.derive_nonce_key(transaction.sender))
                expected_rows.add((transaction.compute_id(), block.height, position, status.name))
    feed = islice(client.stream_changes(1), len(dense.blocks))
    counter_keys = {
        key for block in feed for key, value in block.records.items() if len(value) == 8
    }
    assert counter_keys - nonce_keys <= balances.keys()
    assert set(select_rows("SELECT * FROM transactions")) == expected_rows


@pytest.mark.parametrize("has_versions", [True, False])
def test_indexer_refuses_to_resume_on_another_chain(start_cluster, dense, tmp_path, has_versions):
    cluster, database_path = start_cluster(FEED), tmp_path / "index.sqlite"
    other = Cluster(tmp_path / "other", dense.genesis_path, f"--shards 1 {FEED}", cluster.resources)
    other.start_all_nodes()
    blocks = dense.blocks[:4]
    rivals = [dataclasses.replace(blocks[0], batches=[]), *blocks[1:]]
    list(cluster.open_client().submit_blocks(blocks))
    list(other.open_client().submit_blocks(rivals))

    def run_indexer(source, file_blocks):
        path = tmp_path / "blocks.bin"
        path.unlink(missing_ok=True)
        kiroa.write_block_file(path, file_blocks)
        command = [sys.executable, REPOSITORY / "python/examples/indexer.py", "--blocks", path]
        command += ["--dir", source.directory, "--database", database_path]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    assert run_indexer(cluster, blocks[:2]).returncode == 0
    if not has_versions:
        with closing(sqlite3.connect(database_path)) as database:
            database.execute("DROP TABLE IF EXISTS versions")
    for file_blocks in (rivals[2:], rivals[:1]):
        assert "has another chain" in run_indexer(other, file_blocks).stderr
    assert run_indexer(cluster, blocks).returncode == 0
    with closing(sqlite3.connect(database_path)) as database:
        assert database.execute("SELECT count(*) FROM blocks").fetchone() == (len(blocks),)
