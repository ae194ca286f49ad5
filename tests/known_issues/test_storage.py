"""The issues of a repaired log and of a copied data directory."""

import os
import shutil
import subprocess
import time

import grpc
import pytest
from kiroa.v1 import kiroa_pb2, kiroa_pb2_grpc
from support import PROGRAM, Cluster, Vector, run_command, start_process, wait_until

NODE = "state-0-0"
DAMAGED_HEIGHT = 2
RECOVERY_SECONDS = 10
SECTOR_BYTES = 4096


@pytest.fixture
def vector():
    return Vector("tiny")


@pytest.fixture
def create_cluster(tmp_path, vector, resources):
    def create(flags):
        flags = f"--shards 1 --partitions 1 {flags}"
        return Cluster(tmp_path / "cluster", vector.genesis_path, flags, resources)

    return create


@pytest.fixture
def start_scrubbed_cluster(create_cluster, vector):
    """Returns a function that starts a cluster with frequent scrubbing, and commits every block."""

    def start(replica_count):
        options = "replica.scrub_step_interval=10ms replica.scrub_pass_interval=100ms"
        options += " storage.is_feed_enabled=true"
        flags = " ".join(f"--set {option}" for option in options.split())
        cluster = create_cluster(f"--replicas {replica_count} {flags}")
        cluster.start_all_nodes()
        list(cluster.open_client().submit_blocks(vector.blocks))
        return cluster

    return start


def find_block_record(directory, vector, height):
    """Returns the log segment with the block at `height`, and the offset of that block's hash."""
    path = directory / "log-0000000000000000"
    return path, path.read_bytes().index(bytes.fromhex(vector.expected[height]["block_hash"]))


def damage_block_and_wait_for_repair(cluster, vector):
    directory = cluster.directory / "data" / NODE
    path, offset = find_block_record(directory, vector, DAMAGED_HEIGHT)
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(32), offset)
        os.fsync(file.fileno())
    wait_until("the log is repaired", (directory / "salvage").exists)


def test_repaired_replica_fetches_its_damaged_block_from_a_peer(start_scrubbed_cluster, vector):
    cluster = start_scrubbed_cluster(3)
    with cluster.open_client().open_channel(NODE) as channel:

        def has_block(height):
            request = kiroa_pb2.GetChangesRequest(start_height=height)
            try:
                return bool(kiroa_pb2_grpc.StateStub(channel).GetChanges(request).blocks)
            except grpc.RpcError:
                return False

        wait_until("the replica has every block", lambda: has_block(len(vector.blocks)))
        assert has_block(DAMAGED_HEIGHT)
        damage_block_and_wait_for_repair(cluster, vector)
        time.sleep(RECOVERY_SECONDS)
        assert has_block(len(vector.blocks))
        assert has_block(DAMAGED_HEIGHT), f"{NODE} still lacks the damaged block"


def test_refused_export_names_the_lowest_intact_height(start_scrubbed_cluster, vector, tmp_path):
    cluster = start_scrubbed_cluster(1)
    damage_block_and_wait_for_repair(cluster, vector)
    # The log's start moves only after `salvage` is written.
    time.sleep(2)
    export = ["snapshot", "export", "--dir", cluster.directory, "--timeout", "5s"]
    # An export undoes only the blocks above its height.
    run_command(*export, "--file", tmp_path / "intact.snapshot", "--height", DAMAGED_HEIGHT)
    export += ["--file", tmp_path / "lost.snapshot", "--height", str(DAMAGED_HEIGHT - 1)]
    error = subprocess.run([PROGRAM, *export], capture_output=True, text=True, check=False).stderr
    assert f"the lowest is {DAMAGED_HEIGHT}" in error, error


def test_moved_sole_replica_waits_for_the_end_of_a_direct_copy(create_cluster, vector, tmp_path):
    cluster = create_cluster("--replicas 1")
    new_host = ["--host", "127.0.0.2"]
    run_command("cluster", "--dir", cluster.directory, "move", "shard-0", *new_host)
    command = [PROGRAM, "up", "--dir", cluster.directory, *new_host]
    start_process(command, tmp_path / "up.log", cluster.resources)
    for node in ("coordinator-0", NODE):
        cluster.start_node(node)
    list(cluster.open_client().submit_blocks(vector.blocks[:-1]))
    cluster.processes[NODE].terminate()
    cluster.processes[NODE].wait()
    destination = cluster.directory / "data" / NODE
    source = destination.rename(tmp_path / "old-host")
    run_command("cluster", "--dir", cluster.directory, "move", NODE, *new_host)

    # The log is copied last, and the copy pauses in the middle of it.
    log_path, offset = find_block_record(source, vector, len(vector.blocks) // 2)
    content, split_offset = log_path.read_bytes(), offset - offset % SECTOR_BYTES
    shutil.copytree(source, destination, ignore=shutil.ignore_patterns(log_path.name))
    with (destination / log_path.name).open("wb", buffering=0) as file:
        file.write(content[:split_offset])
        time.sleep(6)
        file.write(content[split_offset:])
    cluster.open_client(RECOVERY_SECONDS + 5).submit_block(vector.blocks[-1])
