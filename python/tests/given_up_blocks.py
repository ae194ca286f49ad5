"""Recoveries that give up blocks which one replica keeps."""

import shutil
import subprocess

import grpc
from support import PROGRAM, TIMEOUT_SECONDS, Cluster, Vector, wait_until

import kiroa
from kiroa.v1 import kiroa_pb2, kiroa_pb2_grpc

FLAGS = "--shards 1 --partitions 1 --replicas 3 --set storage.is_feed_enabled=true"
RECOVERED_REPLICAS, PAUSED = ["state-0-0", "state-0-1"], "state-0-2"
STATELESS_NODES = ["coordinator-0", "shard-0"]
OLD_HEIGHT = 3


def wait_for_changes(client: kiroa.Client, node: str, height: int) -> None:
    def has_changes() -> bool:
        request = kiroa_pb2.GetChangesRequest(start_height=height)
        with client.open_channel(node) as channel:
            try:
                return kiroa_pb2_grpc.StateStub(channel).GetChanges(request, TIMEOUT_SECONDS).blocks
            except grpc.RpcError:
                return False

    wait_until(f"{node} serves height {height}", has_changes)


def accept_data_loss(cluster: Cluster) -> None:
    command = [PROGRAM, "recover", "--yes", "--accept-data-loss", "--dir", cluster.directory]
    wait_until(
        "the disks are trusted", lambda: subprocess.run(command, check=False).returncode == 0
    )


def give_up_blocks(cluster: Cluster, vector: Vector) -> kiroa.Header:
    """Replaces the block above `OLD_HEIGHT`, and returns its new header.

    `PAUSED` then runs and serves the given-up block, and no coordinator runs.
    """
    cluster.start_all_nodes()
    client = cluster.open_client()
    list(client.submit_blocks(vector.blocks[:OLD_HEIGHT]))
    data_directory = cluster.directory / "data"
    for node in RECOVERED_REPLICAS:
        cluster.kill_node(node)
        shutil.copytree(data_directory / node, data_directory / f"{node}.copy")
    for node in RECOVERED_REPLICAS:
        cluster.start_node(node)
    list(client.submit_blocks(vector.blocks[OLD_HEIGHT:]))
    wait_for_changes(client, PAUSED, OLD_HEIGHT + 1)
    cluster.pause_node(PAUSED)
    for node in [*STATELESS_NODES, *RECOVERED_REPLICAS]:
        cluster.kill_node(node)
    for node in RECOVERED_REPLICAS:
        shutil.rmtree(data_directory / node)
        (data_directory / f"{node}.copy").rename(data_directory / node)
    for node in [*STATELESS_NODES, *RECOVERED_REPLICAS]:
        cluster.start_node(node)
    accept_data_loss(cluster)
    client = cluster.open_client()
    list(client.submit_blocks(vector.blocks[:OLD_HEIGHT]))
    header = client.submit_block(kiroa.Block(OLD_HEIGHT + 1, bytes(32), [])).header
    for node in RECOVERED_REPLICAS:
        wait_for_changes(client, node, OLD_HEIGHT + 1)
    cluster.kill_node("coordinator-0")
    cluster.resume_node(PAUSED)
    wait_for_changes(client, PAUSED, OLD_HEIGHT + 1)
    return header


def start_with_two_histories(
    cluster: Cluster, vector: Vector, is_rival_later: bool, has_recoveries: bool = True
) -> None:
    """Recovers two histories from the same disks, and starts only the replicas, as trusted.

    `PAUSED` has one empty block above `OLD_HEIGHT`, and `RECOVERED_REPLICAS` have two of `vector`.
    `is_rival_later` gives `PAUSED` the later epoch, as after a recovery with a wrong clock. Without
    `has_recoveries`, every disk is restored instead, so no recovery separates the epochs.
    """
    replicas, data_directory = [*RECOVERED_REPLICAS, PAUSED], cluster.directory / "data"

    def commit_and_copy(blocks: list[kiroa.Block], nodes: list[str], copy_name: str) -> None:
        client = cluster.open_client()
        height = list(client.submit_blocks(blocks))[-1].header.height
        for node in nodes:
            wait_for_changes(client, node, height)
        for node in cluster.nodes:
            cluster.kill_node(node)
        for node in nodes:
            shutil.copytree(data_directory / node, cluster.directory / copy_name / node)

    def restore_disks(copy_name: str) -> None:
        for node in replicas:
            shutil.rmtree(data_directory / node)
            shutil.copytree(cluster.directory / copy_name / node, data_directory / node)

    cluster.start_all_nodes()
    commit_and_copy(vector.blocks[:OLD_HEIGHT], replicas, "common")
    histories = [
        ([RECOVERED_REPLICAS[0], PAUSED], [PAUSED], [kiroa.Block(OLD_HEIGHT + 1, bytes(32), [])]),
        (RECOVERED_REPLICAS, RECOVERED_REPLICAS, vector.blocks[: OLD_HEIGHT + 2]),
    ]
    for quorum, kept_nodes, blocks in reversed(histories) if is_rival_later else histories:
        restore_disks("common")
        for node in [*STATELESS_NODES, *(quorum if has_recoveries else replicas)]:
            cluster.start_node(node)
        if has_recoveries:
            accept_data_loss(cluster)
        commit_and_copy(blocks, kept_nodes, "diverged")
    restore_disks("diverged")
    for node in replicas:
        cluster.start_node(node, "--trust-disk")
        wait_for_changes(cluster.open_client(), node, OLD_HEIGHT + 1)
