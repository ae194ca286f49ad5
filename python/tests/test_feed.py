"""The change feed, and the example indexer."""

import dataclasses
import json
import shutil
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import islice

import pytest
from support import (
    PROGRAM,
    REPOSITORY,
    TIMEOUT_SECONDS,
    Cluster,
    run_command,
    start_process,
    wait_for_changes,
    wait_until,
)

import kiroa
from kiroa.v1.kiroa_pb2 import SetFaultsRequest
from kiroa.v1.kiroa_pb2_grpc import AdminStub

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
        client.submit_block(dense.blocks[6 + replica])
        blocks.append(next(live))
        cluster.start_node(node)
        wait_for_changes(client, node, 7 + replica)
        wait_until(
            f"{node} votes",
            lambda: set(client.get_status().replica_standings.values()) == {"voting"},
        )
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


def test_feed_continues_while_every_replica_gets_another_name(start_cluster, dense):
    cluster = start_cluster(FEED, layout="--shards 1 --partitions 1")
    client = cluster.open_client()
    feed = client.stream_changes(1)
    changes = ["update", "move state-0-0", "set-replicas 3", "move state-0-1", "add-spare 0"]
    for change, block in zip(changes, dense.blocks, strict=False):
        output = run_command("cluster", "--dir", cluster.directory, *change.split())
        for node in output.split():
            cluster.start_node(node)
        run_command("cluster", "--dir", cluster.directory, "wait", "--timeout", "120s")
        assert client.submit_block(block).header == next(feed).header
    # The spare has no state, and must not turn the refusal into a timeout.
    with pytest.raises(kiroa.ApiError, match="height 0"):
        next(client.stream_changes(0))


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


def test_empty_answers_of_a_lagging_replica_do_not_hide_a_refusal(create_cluster, dense):
    cluster = create_cluster("--shards 1 --partitions 1 --replicas 3")
    for node in cluster.nodes:
        cluster.start_node(node, "--enable-fault-control")
    client = cluster.open_client()
    wait_until(
        "all vote", lambda: set(client.get_status().replica_standings.values()) == {"voting"}
    )
    with client.open_channel("state-0-2") as channel:
        AdminStub(channel).SetFaults(SetFaultsRequest(blocked_inbound_peers=cluster.nodes))
    list(client.submit_blocks(dense.blocks[:3]))
    # The other replicas refuse height 1, because the feed is disabled.
    with ThreadPoolExecutor(1) as executor, cluster.open_client(timeout=5) as reader:
        call = executor.submit(next, reader.stream_changes(1))
        with pytest.raises(kiroa.ClusterTimeoutError):
            call.result(40)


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


@pytest.mark.parametrize("role", ["admin", "backup", "query"])
def test_indexer_reads_with_the_bundle_of_an_added_client(start_cluster, dense, tmp_path, role):
    cluster = start_cluster(FEED, layout="--shards 1 --partitions 1")
    bundle = run_command("credentials", "--dir", cluster.directory, "add", "reader", "--role", role)
    run_command("cluster", "--dir", cluster.directory, "wait", "--timeout", "120s")
    list(cluster.open_client().submit_blocks(dense.blocks))
    command = [sys.executable, REPOSITORY / "python/examples/indexer.py", "--dir", bundle]
    command += ["--blocks", dense.directory / "blocks.bin", "--database", tmp_path / "index.sqlite"]
    subprocess.run(command, check=True, timeout=TIMEOUT_SECONDS)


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
    assert "a recovery or restore separates them" in run_indexer(other, rivals).stderr
    with closing(sqlite3.connect(database_path)) as database:
        database.execute("DROP TABLE history")
        if not has_versions:
            database.execute("DROP TABLE IF EXISTS versions")
    for file_blocks in (rivals[2:], rivals[:1]):
        assert "has another chain" in run_indexer(other, file_blocks).stderr
    assert run_indexer(cluster, blocks).returncode == 0
    with closing(sqlite3.connect(database_path)) as database:
        assert database.execute("SELECT count(*) FROM blocks").fetchone() == (len(blocks),)


def index_file(cluster, block_path, database_path):
    command = [sys.executable, REPOSITORY / "python/examples/indexer.py", "--blocks", block_path]
    command += ["--dir", cluster.directory, "--database", database_path]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


def test_indexer_has_the_balances_of_every_operation_of_rules_2(start_cluster, tmp_path):
    issuer, *holders = (kiroa.SigningKey(bytes([index]) * 32) for index in range(1, 7))
    buyer, seller, payer, voided, thief = holders
    genesis = {
        "chain_id": 1,
        "min_fee": 1,
        "rules": 2,
        "authority": issuer.address.hex(),
        "assets": [{"id": asset, "issuer": issuer.address.hex()} for asset in (0, 7)],
        "balances": [
            {"address": key.address.hex(), "asset": asset, "amount": 1000}
            for key in (issuer, *holders)
            for asset in (0, 7)
        ],
    }
    (tmp_path / "genesis.json").write_text(json.dumps(genesis))

    def sign_operation(nonce, operation, *keys):
        body = kiroa.Transaction(
            chain_id=1, sender=keys[0].address, nonce=nonce, fee=4, operation=operation
        )
        return body.assemble([body.sign_for(key.address, key) for key in keys])

    hold = kiroa.Hold(issuer.address, 600, 100)
    first = [sign_operation(0, hold, key) for key in (payer, voided)]
    first.append(sign_operation(0, kiroa.SetFrozen(thief.address, True), issuer))
    exchange = kiroa.Exchange([kiroa.Leg(seller.address, buyer.address, 7, 30)])
    second = [
        sign_operation(0, exchange, buyer, seller),
        sign_operation(1, kiroa.Capture(payer.address, 0, 0, 100), issuer),
        sign_operation(2, kiroa.Void(voided.address, 0, 0), issuer),
        sign_operation(3, kiroa.BurnFrozen(thief.address, 900), issuer),
    ]
    blocks = [kiroa.Block.from_transactions(1, bytes(32), first)]
    blocks.append(kiroa.Block.from_transactions(2, bytes(32), second))
    kiroa.write_block_file(tmp_path / "blocks.bin", blocks)
    cluster = start_cluster(FEED, tmp_path / "genesis.json")
    client = cluster.open_client()
    assert not any(any(result.receipts) for result in client.submit_blocks(blocks))
    assert index_file(cluster, tmp_path / "blocks.bin", tmp_path / "index.sqlite").returncode == 0
    with closing(sqlite3.connect(tmp_path / "index.sqlite")) as database:
        rows = database.execute("SELECT * FROM balances").fetchall()
    indexed = {(address, asset): int(amount) for address, asset, amount in rows}
    for account in [(key.address, asset) for key in (issuer, *holders) for asset in (0, 7)]:
        assert indexed.get(account, 1000) == client.get_balance(*account)


def test_indexer_refuses_other_results_of_the_same_blocks(start_cluster, dense, tmp_path):
    cluster, database_path = start_cluster(FEED), tmp_path / "index.sqlite"
    flags = f"--shards 1 --rules 1,2@2 {FEED}"
    other = Cluster(tmp_path / "other", dense.genesis_path, flags, cluster.resources)
    other.start_all_nodes()
    # Only the status of this timestamp depends on the rules; the state roots are equal.
    timestamp = b"\xff" + bytes(8)
    blocks = [kiroa.Block.from_transactions(it, bytes(32), [timestamp]) for it in (1, 2, 3)]
    for source in (cluster, other):
        list(source.open_client().submit_blocks(blocks))
    kiroa.write_block_file(tmp_path / "prefix.bin", blocks[:2])
    kiroa.write_block_file(tmp_path / "blocks.bin", blocks)
    assert index_file(cluster, tmp_path / "prefix.bin", database_path).returncode == 0
    with closing(sqlite3.connect(database_path)) as database, database:
        database.execute("DELETE FROM history")
    assert "another chain" in index_file(other, tmp_path / "blocks.bin", database_path).stderr
    assert index_file(cluster, tmp_path / "blocks.bin", database_path).returncode == 0


def test_indexer_resumes_after_an_earlier_version_only_under_rules_1(start_cluster, tmp_path):
    cluster = start_cluster(f"--rules 1,2@2 {FEED}")
    block_path, database_path = tmp_path / "blocks.bin", tmp_path / "index.sqlite"
    blocks = [kiroa.Block.from_transactions(it, bytes(32), []) for it in (1, 2)]
    list(cluster.open_client().submit_blocks(blocks))
    for block_count in (1, 2):
        block_path.unlink(missing_ok=True)
        kiroa.write_block_file(block_path, blocks[:block_count])
        assert index_file(cluster, block_path, database_path).returncode == 0
        with closing(sqlite3.connect(database_path)) as database:
            database.execute("DROP TABLE results")
    assert "may have stored wrong balances" in index_file(cluster, block_path, database_path).stderr


def test_feed_and_proofs_continue_through_two_splits(start_cluster, dense):
    cluster = start_cluster(FEED)
    client = cluster.open_client()
    feed, blocks, changes = client.stream_changes(1), iter(dense.blocks), []

    def commit_block():
        result = client.submit_block(next(blocks))
        changes.append(next(feed))
        assert (changes[-1].header, changes[-1].receipts) == (result.header, result.receipts)
        assert list(changes[-1].records) == sorted(changes[-1].records)
        proven = client.get_records(changes[-1].records).records
        assert changes[-1].records == {record.key: record.value for record in proven}

    for _ in range(2):
        commit_block()
        children = run_command("cluster", "--dir", cluster.directory, "split").split()
        # Only the parents can answer, each for both of its children.
        with closing(cluster.open_client().stream_changes(1)) as replay:
            assert list(islice(replay, len(changes))) == changes
        commit_block()
        for node in children:
            cluster.start_node(node)
        run_command("cluster", "--dir", cluster.directory, "wait", "--timeout", "120s")
    commit_block()
    assert list(islice(client.stream_changes(1), len(changes))) == changes
