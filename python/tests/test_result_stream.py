"""`StreamResults` without a client library's own checks."""

import shutil
import time
from contextlib import ExitStack

import grpc
import pytest
from given_up_blocks import OLD_HEIGHT, PAUSED, RECOVERED_REPLICAS, accept_data_loss
from support import TIMEOUT_SECONDS, Cluster

import kiroa
from kiroa._cluster import _CHANNEL_OPTIONS
from kiroa._errors import convert_rpc_error
from kiroa.v1.kiroa_pb2 import GetStatusRequest, StreamResultsRequest
from kiroa.v1.kiroa_pb2_grpc import CoordinatorStub

FLAGS = "--shards 1 --partitions 1 --replicas 3 --coordinators 2"
SURVIVOR, SUCCESSOR = "coordinator-0", "coordinator-1"
SMALL_WINDOW_OPTIONS = (("grpc.http2.bdp_probe", 0), ("grpc.http2.lookahead_bytes", 1024))


def commit_blocks(cluster, heights, fee_recipient):
    blocks = [kiroa.Block(height, fee_recipient, []) for height in heights]
    return [result.header.block_hash for result in cluster.open_client().submit_blocks(blocks)]


def test_stream_that_outlives_a_recovery_does_not_join_the_new_chain(dense, tmp_path, monkeypatch):
    with ExitStack() as resources:
        cluster = Cluster(tmp_path / "cluster", dense.genesis_path, FLAGS, resources)
        cluster.start_all_nodes()
        cluster.kill_node(SUCCESSOR)
        commit_blocks(cluster, range(1, OLD_HEIGHT + 1), bytes(32))
        data_directory = cluster.directory / "data"
        for node in RECOVERED_REPLICAS:
            cluster.pause_node(node)
            shutil.copytree(data_directory / node, tmp_path / node)
            cluster.resume_node(node)
        given_up_hashes = commit_blocks(cluster, range(OLD_HEIGHT + 1, 100), bytes(32))

        # Flow control holds the stream between two results, so no election ends it.
        with monkeypatch.context() as patch:
            patch.setattr(
                "kiroa._cluster._CHANNEL_OPTIONS", _CHANNEL_OPTIONS + SMALL_WINDOW_OPTIONS
            )
            client = cluster.open_client(timeout=4 * TIMEOUT_SECONDS)
            channel = resources.enter_context(client.open_channel(SURVIVOR))
        grpc.channel_ready_future(channel).result(TIMEOUT_SECONDS)
        request = StreamResultsRequest(start_height=OLD_HEIGHT + 1)
        results = CoordinatorStub(channel).StreamResults(request, 4 * TIMEOUT_SECONDS)
        # gRPC sends the stream's window updates only beside other traffic.
        for _ in range(10):
            CoordinatorStub(channel).GetStatus(GetStatusRequest(), TIMEOUT_SECONDS)
            time.sleep(0.1)

        cluster.pause_node(SURVIVOR)
        for node in ["shard-0", PAUSED, *RECOVERED_REPLICAS]:
            cluster.kill_node(node)
        for node in RECOVERED_REPLICAS:
            shutil.rmtree(data_directory / node)
            (tmp_path / node).rename(data_directory / node)
        for node in ["shard-0", SUCCESSOR, *RECOVERED_REPLICAS]:
            cluster.start_node(node)
        accept_data_loss(cluster)
        commit_blocks(cluster, range(OLD_HEIGHT + 1, 102), b"\x07" * 32)
        cluster.resume_node(SURVIVOR)
        cluster.kill_node(SUCCESSOR)
        commit_blocks(cluster, [102], bytes(32))

        with pytest.raises(grpc.RpcError) as failure:
            assert all(result.header.block_hash in given_up_hashes for result in results)
        # On a slow host, the election can still interrupt the query of a result.
        error = convert_rpc_error(SURVIVOR, failure.value)
        assert error.is_retryable or error.kind == "unknown_version"
