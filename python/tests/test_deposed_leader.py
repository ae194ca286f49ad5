"""A leader that is cut off from the other nodes, while clients still reach it."""

from contextlib import ExitStack

import grpc
import pytest
from blake3 import blake3
from support import Cluster, run_command, wait_until

import kiroa
from kiroa.v1 import kiroa_pb2 as proto
from kiroa.v1.kiroa_pb2_grpc import AdminStub, CoordinatorStub


class FaultControlCluster(Cluster):
    def start_node(self, node, *flags):
        super().start_node(node, "--enable-fault-control", *flags)


@pytest.fixture
def start_isolated_leader(tmp_path, dense):
    """Returns a function that commits block 1, and then cuts the leader off."""
    with ExitStack() as resources:

        def start_cluster(flags):
            flags += " --shards 1 --partitions 1"
            cluster = FaultControlCluster(
                tmp_path / "cluster", dense.genesis_path, flags, resources
            )
            # The standby starts after the cut, so that coordinator-0 is the leader.
            for node in set(cluster.nodes) - {"coordinator-1"}:
                cluster.start_node(node)
            client = cluster.open_client()
            client.submit_block(dense.blocks[0])
            channel = resources.enter_context(client.open_channel("coordinator-0"))
            peers = set(cluster.nodes) - {"coordinator-0"}
            AdminStub(channel).SetFaults(
                proto.SetFaultsRequest(blocked_inbound_peers=peers, blocked_outbound_peers=peers)
            )
            wait_until(
                "the leader has no quorum",
                lambda: getattr(client.get_status().problem, "kind", "") == "partition_unavailable",
            )
            return cluster, client, CoordinatorStub(channel)

        yield start_cluster


def test_cut_off_leader_returns_a_result_only_after_a_quorum_confirms_it(
    start_isolated_leader, dense
):
    _, client, leader = start_isolated_leader("--coordinators 1")
    with pytest.raises(grpc.RpcError, match="has no quorum"):
        leader.GetResult(proto.GetResultRequest(height=1))
    with client.open_channel("coordinator-0") as channel:
        AdminStub(channel).SetFaults(proto.SetFaultsRequest())
    dense.assert_results([client.submit_block(dense.blocks[0])], range(1, 2))


def test_replay_continues_from_the_height_of_the_successor(start_isolated_leader, dense, tmp_path):
    cluster, client, _ = start_isolated_leader("--coordinators 2")
    cluster.start_node("coordinator-1")
    header = list(client.submit_blocks(dense.blocks[1:5]))[-1].header
    lineage = blake3(header.lineage + bytes.fromhex(dense.expected[6]["block_hash"])).hexdigest()
    path = tmp_path / "blocks.bin"
    kiroa.write_block_file(path, dense.blocks[2:6])
    # Either coordinator can be the first to answer.
    for _ in range(10):
        flags = ["--dir", cluster.directory, "--blocks", path, "--trusted-lineage", lineage]
        output = run_command("replay", *flags)
        assert output.startswith("height 6 ")


def test_status_comes_from_the_higher_of_two_active_epochs(start_isolated_leader, dense):
    cluster, client, _ = start_isolated_leader("--coordinators 2")
    cluster.start_node("coordinator-1")
    cluster.open_client().submit_block(dense.blocks[1])
    assert client.get_status().coordinator == "coordinator-1"
