"""Clients across a recovery, which starts another history."""

import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial

import grpc
import pytest
from support import PROGRAM, REPOSITORY, TIMEOUT_SECONDS, run_command, wait_for_changes, wait_until

import kiroa
from kiroa._cluster import _RELOAD_INTERVAL_SECONDS
from kiroa.v1.kiroa_pb2 import GetStatusRequest, StreamResultsRequest
from kiroa.v1.kiroa_pb2_grpc import CoordinatorStub

LAYOUT = "--shards 1 --partitions 1 --replicas 3"
FLAGS = "--coordinators 2 --set storage.is_feed_enabled=true"
RESTORED_REPLICAS = ["state-0-0", "state-0-1"]
RECOVERED_NODES = ["coordinator-0", "shard-0", *RESTORED_REPLICAS]
OLD_REPLICA, OLD_COORDINATOR = "state-0-2", "coordinator-1"
GIVEN_UP_HEIGHT = 4


@pytest.fixture
def cluster(start_cluster, dense, tmp_path):
    """Has committed `GIVEN_UP_HEIGHT`. `tmp_path` has older copies of `RESTORED_REPLICAS`."""
    cluster = start_cluster(FLAGS, layout=LAYOUT)
    client = cluster.open_client()
    list(client.submit_blocks(dense.blocks[: GIVEN_UP_HEIGHT - 1]))
    for node in RESTORED_REPLICAS:
        wait_for_changes(client, node, GIVEN_UP_HEIGHT - 1)
        cluster.pause_node(node)
        shutil.copytree(cluster.directory / "data" / node, tmp_path / node)
        cluster.resume_node(node)
    client.submit_block(dense.blocks[GIVEN_UP_HEIGHT - 1])
    return cluster


def give_up_block(cluster):
    """Commits a rival at `GIVEN_UP_HEIGHT` in a new history, and returns its header.

    `OLD_REPLICA`, which still serves the given-up block, and `OLD_COORDINATOR` keep running from
    the sibling directory "old", which does not get the recovery.
    """
    old_directory, data_directory = cluster.copy_client_directory("old"), cluster.directory / "data"
    (old_directory / "data").mkdir()
    cluster.kill_node(OLD_COORDINATOR)
    cluster.kill_node(OLD_REPLICA)
    shutil.move(data_directory / OLD_REPLICA, old_directory / "data")
    cluster.start_node(OLD_REPLICA, directory=old_directory)
    with kiroa.Client(old_directory) as old_client:
        wait_for_changes(old_client, OLD_REPLICA, GIVEN_UP_HEIGHT)
        cluster.pause_node(OLD_REPLICA)
        for node in RECOVERED_NODES:
            cluster.kill_node(node)
        for node in RESTORED_REPLICAS:
            shutil.rmtree(data_directory / node)
            shutil.move(cluster.directory.with_name(node), data_directory)
        for node in RECOVERED_NODES:
            cluster.start_node(node)

        with cluster.open_client().open_channel("coordinator-0") as channel:
            get_status = partial(CoordinatorStub(channel).GetStatus, wait_for_ready=True)

            def are_disks_loaded():
                replicas = get_status(GetStatusRequest(), TIMEOUT_SECONDS).replicas
                return sum(it.durable_height > 0 for it in replicas) == len(RESTORED_REPLICAS)

            wait_until("the restored disks are loaded", are_disks_loaded)
        command = [PROGRAM, "recover", "--yes", "--accept-data-loss", "--dir", cluster.directory]
        subprocess.run(command, check=True)
        result = cluster.open_client().submit_block(kiroa.Block(GIVEN_UP_HEIGHT, bytes(32), []))
        cluster.resume_node(OLD_REPLICA)
        wait_for_changes(old_client, OLD_REPLICA, GIVEN_UP_HEIGHT)
    cluster.start_node(OLD_COORDINATOR, directory=old_directory)
    return result.header


def assert_other_history(call, *arguments, **options):
    with pytest.raises(kiroa.ApiError, match="open a new client") as failure:
        call(*arguments, **options)
    assert (failure.value.kind, failure.value.is_retryable) == ("other_history", False)


def test_new_client_uses_no_node_of_the_old_history(cluster):
    header = give_up_block(cluster)
    # Each feed starts at a random replica, and either coordinator can be the first to answer.
    for _ in range(40):
        with cluster.open_client() as client:
            assert next(client.stream_changes(GIVEN_UP_HEIGHT)).header == header
            assert client.get_result(GIVEN_UP_HEIGHT).header == header
    # The refusals of the old replica do not end the wait for the next block.
    with ThreadPoolExecutor(1) as executor, cluster.open_client(timeout=5) as client:
        call = executor.submit(next, client.stream_changes(GIVEN_UP_HEIGHT + 1))
        assert wait([call], 12).not_done, call.exception()
    for node in RECOVERED_NODES:
        cluster.kill_node(node)
    client = cluster.open_client(timeout=5)
    assert_other_history(next, client.stream_changes(GIVEN_UP_HEIGHT))
    assert_other_history(client.get_result, GIVEN_UP_HEIGHT)


def test_running_and_resumed_clients_do_not_continue_across_a_recovery(cluster, dense):
    client = cluster.open_client()
    # The next block of these streams is equal in both histories, so no lineage shows the recovery.
    streams = [client.stream_results(1), client.stream_changes(1)]
    for stream in streams:
        next(stream)
    give_up_block(cluster)
    for stream in streams:
        assert_other_history(next, stream)
    assert_other_history(client.submit_block, dense.blocks[0])
    assert_other_history(cluster.open_client, history_id=client.history_id)
    resumed = cluster.open_client(history_id=cluster.open_client().history_id)
    dense.assert_results([next(resumed.stream_changes(2))], range(2, 3))


def test_nodes_refuse_a_client_whose_directory_lacks_the_recovery(cluster, dense):
    directory = cluster.copy_client_directory("client")
    give_up_block(cluster)
    cluster.kill_node(OLD_COORDINATOR)
    cluster.kill_node(OLD_REPLICA)
    with kiroa.Client(directory, timeout=5) as client:
        assert_other_history(next, client.stream_changes(1))
        assert_other_history(client.submit_block, dense.blocks[0])
    command = [PROGRAM, "submit", "--dir", directory, "--blocks", dense.directory / "blocks.bin"]
    result = subprocess.run([*command, "--timeout", "5s"], capture_output=True, text=True)
    assert (result.stdout, "open a new client" in result.stderr) == ("", True), result.stderr
    # Once every coordinator refuses, the client does not wait for its timeout.
    cluster.start_node(OLD_COORDINATOR)
    with kiroa.Client(directory, timeout=3600) as client:
        assert_other_history(next, client.stream_results(1))
    result = subprocess.run([*command, "--timeout", "1h"], capture_output=True, text=True)
    assert (result.stdout, "open a new client" in result.stderr) == ("", True), result.stderr


def test_stream_that_outlives_a_recovery_does_not_join_the_new_chain(start_cluster, dense):
    cluster = start_cluster(layout=LAYOUT)
    client = cluster.open_client()
    client.submit_block(dense.blocks[0])
    with client.open_channel("coordinator-0") as channel:
        results = CoordinatorStub(channel).StreamResults(StreamResultsRequest(start_height=1))
        next(results)
        for node in RESTORED_REPLICAS:
            cluster.kill_node(node)
        command = [PROGRAM, "recover", "--yes", "--accept-data-loss", "--dir", cluster.directory]
        wait_until("the recovery succeeds", lambda: subprocess.run(command).returncode == 0)
        list(cluster.open_client().submit_blocks(dense.blocks[:2]))
        with pytest.raises(grpc.RpcError):
            next(results)


def test_indexer_does_not_resume_in_another_history(cluster, dense, tmp_path):
    def run_indexer(height):
        path = tmp_path / f"{height}.bin"
        kiroa.write_block_file(path, dense.blocks[:height])
        command = [sys.executable, REPOSITORY / "python/examples/indexer.py", "--blocks", path]
        command += ["--dir", cluster.directory, "--database", tmp_path / "index.sqlite"]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    assert run_indexer(1).returncode == 0
    give_up_block(cluster)
    assert "a recovery or restore separates them" in run_indexer(2).stderr


def test_clients_leave_the_old_history_after_every_disk_was_restored(
    start_cluster, dense, tmp_path
):
    cluster = start_cluster(FLAGS, layout=LAYOUT)
    replicas, data_directory = [*RESTORED_REPLICAS, OLD_REPLICA], cluster.directory / "data"
    client = cluster.open_client()

    def commit_and_copy_disks(height, copy_name):
        list(client.submit_blocks(dense.blocks[:height]))
        for node in replicas:
            wait_for_changes(client, node, height)
            cluster.pause_node(node)
            shutil.copytree(data_directory / node, tmp_path / copy_name / node)
            cluster.resume_node(node)

    def restore_disks(nodes, copy_name):
        for node in nodes:
            cluster.kill_node(node)
        for node in nodes:
            shutil.rmtree(data_directory / node)
            shutil.move(tmp_path / copy_name / node, data_directory)
            cluster.start_node(node)

    commit_and_copy_disks(GIVEN_UP_HEIGHT - 1, "older")
    commit_and_copy_disks(GIVEN_UP_HEIGHT, "newer")
    feed = client.stream_changes(GIVEN_UP_HEIGHT)
    next(feed)
    restore_disks(replicas, "older")
    command = [PROGRAM, "recover", "--yes", "--accept-data-loss", "--dir", cluster.directory]
    subprocess.run(command, check=True)
    rival = kiroa.Block(GIVEN_UP_HEIGHT, bytes(32), [])
    header = cluster.open_client().submit_block(rival).header
    assert_other_history(next, feed)
    assert_other_history(cluster.open_client, history_id=client.history_id)

    # The disk with the given-up block returns, and one replica of the new history remains.
    wait_for_changes(cluster.open_client(), "state-0-0", GIVEN_UP_HEIGHT)
    restore_disks([OLD_REPLICA], "newer")
    cluster.kill_node("state-0-1")
    assert cluster.processes[OLD_REPLICA].wait(TIMEOUT_SECONDS) == 78
    assert "history" in (cluster.directory / f"{OLD_REPLICA}.log").read_text().splitlines()[-1]
    assert next(cluster.open_client().stream_changes(GIVEN_UP_HEIGHT)).header == header


def test_running_client_fails_once_it_has_the_bundle_of_another_cluster(
    start_cluster, dense, tmp_path
):
    cluster = start_cluster(FLAGS, layout=LAYOUT)
    bundle = cluster.copy_client_directory("bundle")
    # Like a restore, this gives a new cluster id. The nodes of the first cluster keep running.
    restored = tmp_path / "restored"
    run_command("init", "--genesis", dense.genesis_path, "--dir", restored)
    with kiroa.Client(bundle) as client:
        client.submit_block(dense.blocks[0])
        feed = client.stream_changes(1)
        next(feed)
        shutil.copy(restored / "cluster.toml", bundle)

        def is_refused():
            try:
                client.get_result(1)
            except kiroa.ApiError:
                return True
            return False

        wait_until("the client has read the bundle", is_refused)
        assert_other_history(client.submit_block, dense.blocks[1])
        cluster.open_client().submit_block(dense.blocks[1])
        assert_other_history(next, feed)


@pytest.mark.parametrize(
    ("is_leader_cached", "is_last_release"), [(False, False), (True, False), (True, True)]
)
def test_client_refuses_a_leader_from_before_an_increase_of_the_tolerance(
    start_cluster, dense, monkeypatch, is_leader_cached, is_last_release
):
    """Only the copy gets the increase, so the nodes are like those of a restored host."""
    if is_last_release:
        program = os.environ.get("KIROA_PREVIOUS_PROGRAM")
        monkeypatch.setattr("support.PROGRAM", program or pytest.skip("set KIROA_PREVIOUS_PROGRAM"))
    cluster = start_cluster(layout="--shards 1 --partitions 1 --replicas 1")
    bundle = cluster.copy_client_directory("bundle")
    path, new_path = bundle / "cluster.toml", bundle / "new.toml"
    lines = [it for it in path.read_text().splitlines() if not it.startswith(("#", "revision"))]
    text = "\n".join(["revision = 2", *lines])
    new_path.write_text(text.replace("min_tolerance = 0", "min_tolerance = 1"))
    with kiroa.Client(bundle, timeout=1) as client:

        def is_ready():
            with suppress(kiroa.KiroaError):
                return client.wait_until_ready() is not None
            return False

        if is_leader_cached:
            wait_until("the client has found the leader", is_ready)
        new_path.replace(path)
        time.sleep(_RELOAD_INTERVAL_SECONDS)

        def is_cause_named():
            with pytest.raises(kiroa.KiroaError) as failure:
                client.submit_block(dense.blocks[0])
            return "restore of a whole host" in str(failure.value)

        wait_until("the client names the cause", is_cause_named)
