"""The issue of a replica that was only paused while a recovery gave up its blocks."""

import shutil
import time

import grpc
from kiroa.v1 import kiroa_pb2, kiroa_pb2_grpc
from support import Cluster, Vector, run_command

RESTORED, LAGGING, PAUSED = "state-0-0", "state-0-1", "state-0-2"
STATELESS_NODES = ["coordinator-0", "shard-0"]
OLD_HEIGHT = 3


def test_resumed_replica_feeds_no_given_up_block(tmp_path, resources):
    vector = Vector("tiny")
    flags = "--shards 1 --partitions 1 --replicas 3 --set storage.is_feed_enabled=true"
    cluster = Cluster(tmp_path / "cluster", vector.genesis_path, flags, resources)
    cluster.start_all_nodes()
    client = cluster.open_client()
    list(client.submit_blocks(vector.blocks[:OLD_HEIGHT]))
    time.sleep(1)
    cluster.kill_node(LAGGING)
    directory = cluster.directory / "data" / RESTORED
    copy = shutil.copytree(directory, tmp_path / "copy")
    list(client.submit_blocks(vector.blocks[OLD_HEIGHT:]))
    time.sleep(1)
    cluster.pause_node(PAUSED)
    for node in [*STATELESS_NODES, RESTORED]:
        cluster.kill_node(node)
    shutil.rmtree(directory)
    copy.rename(directory)
    for node in [*STATELESS_NODES, RESTORED, LAGGING]:
        cluster.start_node(node)
    time.sleep(3)
    run_command("recover", "--dir", cluster.directory, "--yes", "--accept-data-loss")
    run_command("status", "--dir", cluster.directory, "--wait", "30s")
    cluster.kill_node("coordinator-0")
    cluster.resume_node(PAUSED)
    time.sleep(3)
    request = kiroa_pb2.GetChangesRequest(start_height=OLD_HEIGHT + 1)
    with client.open_channel(PAUSED) as channel:
        try:
            blocks = kiroa_pb2_grpc.StateStub(channel).GetChanges(request, timeout=5).blocks
        except grpc.RpcError:
            return
    assert not blocks, f"{PAUSED} serves {len(blocks)} given-up blocks"
