"""Runs that go straight to the shards."""

import dataclasses
import json

import grpc
import pytest
from proxy import ProxiedBundle
from support import run_command, wait_until

import kiroa
from kiroa._runs import RunScheduler, cut_runs, distribute_block
from kiroa.v1.kiroa_pb2 import Placement, SubmitRequest, UploadRunRequest
from kiroa.v1.kiroa_pb2_grpc import CoordinatorStub


@pytest.fixture
def chain(tmp_path):
    """Returns the genesis path, blocks of 100 KB in three batches, and their state roots."""
    files = ["--genesis", tmp_path / "genesis.json", "--blocks", tmp_path / "blocks.bin"]
    flags = "--accounts 5000 --block-count 6 --transactions 600 --batches 3"
    run_command("generate", *files, *flags.split())
    lines = run_command("reference", *files, "--json").splitlines()
    roots = [json.loads(line)["state_root"] for line in lines]
    return files[1], list(kiroa.read_block_file(files[3])), roots


def open_cut_off_client(cluster, node):
    """Returns a client whose connections to `node` get no answer."""
    bundle = ProxiedBundle(cluster, node)
    bundle.stall_connections(includes_new=True)
    return cluster.resources.enter_context(kiroa.Client(bundle.directory))


def upload_block(client, block):
    manifests = []

    def try_upload():
        client.prepare_uploads()
        manifests.append(client._uploader.upload_block(block))
        return manifests[-1]

    wait_until("the block is uploaded", try_upload)
    return manifests[-1]


@pytest.mark.parametrize("run_count", [1, 2, 5, 99])
@pytest.mark.parametrize("min_count", [0, 1, 4])
def test_runs_are_contiguous_ranges_of_the_encoded_block(run_count, min_count):
    sizes = [[], [3, 0, 90, 7], [], [20] * 9, []]
    batches = [kiroa.encode_batch([bytes([size]) * size for size in batch]) for batch in sizes]
    block = kiroa.Block(1, bytes(32), batches)
    requests = [run.request for run in cut_runs(block, [1] * run_count, min_count)]
    runs = list(map(UploadRunRequest.FromString, requests))
    prefixes = [b"" if run.batch_offset else run.batch_bytes.to_bytes(4, "little") for run in runs]
    parts = [prefix + run.content for prefix, run in zip(prefixes, runs, strict=True)]
    assert b"".join(parts) == block.encode()[44:]
    assert (run_count > 1) < len(runs) <= run_count


def test_runs_go_to_the_fastest_usable_shards_in_proportion_to_their_capacities():
    batch = kiroa.encode_batch([bytes(96)] * 900)
    block = kiroa.Block(1, bytes(32), [batch])
    placement = Placement(slice_count=12, min_slice_transactions=1, max_run_bytes=1 << 20)
    for shard, capacity in enumerate([10, 900, *[100] * 7, 200, 50, 50]):
        placement.capacities.add(shard=shard, transaction_count=capacity)
    distribution = distribute_block(block, placement, set(range(12)) - {1})
    assert distribution == [(9, 200), *((shard, 100) for shard in range(2, 9))]
    runs = cut_runs(block, [share for _, share in distribution], 1)
    assert [round(run.byte_count, -3) for run in runs] == [20_000, *[10_000] * 6, 9000]
    placement.max_run_bytes = 4000
    assert len(distribute_block(block, placement, range(12))) == 24


def test_scheduler_follows_the_weights():
    scheduler = RunScheduler()
    shards = [scheduler.choose_shard({3: 5, 8: 2, 9: 1}) for _ in range(8)]
    assert shards == [3, 8, 3, 3, 9, 3, 8, 3]


def test_uploaded_blocks_and_proposals_have_the_reference_roots(start_cluster, chain):
    genesis, blocks, roots = chain
    client = start_cluster(genesis=genesis).open_client()
    assert len(upload_block(client, blocks[0]).manifest.runs) >= 1
    results = [client.finalize_proposal(client.speculate_block(blocks[0]).header)]
    results += client.submit_blocks(blocks[1:])
    assert [result.header.state_root.hex() for result in results] == roots
    assert not client._uploader._runs


def test_client_supplies_the_runs_that_restarted_shards_lost(start_cluster, chain, monkeypatch):
    genesis, blocks, roots = chain
    cluster = start_cluster(genesis=genesis)
    client = cluster.open_client()
    manifest = upload_block(client, blocks[0])
    for node in ("shard-0", "shard-1"):
        cluster.kill_node(node)
        cluster.start_node(node)
    monkeypatch.setattr(client._uploader, "upload_block", lambda _: manifest)
    monkeypatch.delattr(kiroa.Block, "encode")
    assert client.submit_block(blocks[0]).header.state_root.hex() == roots[0]


def test_abandoned_proposals_are_evicted_before_later_blocks(start_cluster, chain, monkeypatch):
    genesis, blocks, _ = chain
    client = start_cluster(genesis=genesis).open_client()
    monkeypatch.setattr("kiroa._uploader._MAX_HELD_BYTES", 4 * len(blocks[0].encode()))
    for block in blocks:
        upload_block(client, dataclasses.replace(block, height=2))
    for block in blocks[:3]:
        upload_block(client, block)
    held_runs = [(key[0], run.request) for key, run in client._uploader._runs.items()]
    for block in blocks[:3]:
        content = b"".join(request for height, request in held_runs if height == block.height)
        assert all(batch[-64:] in content for batch in block.batches)


def test_new_client_completes_the_block_of_an_interrupted_submitter(start_cluster, chain):
    genesis, blocks, roots = chain
    cluster = start_cluster(genesis=genesis)
    with cluster.open_client() as interrupted:
        request = SubmitRequest(block=upload_block(interrupted, blocks[0]))
    for node in ("shard-0", "shard-1"):
        cluster.kill_node(node)
        cluster.start_node(node)
    client = cluster.open_client()

    def submit_manifest():
        with client.open_channel("coordinator-0") as channel, pytest.raises(grpc.RpcError):
            next(CoordinatorStub(channel).SubmitBlocks(iter([request]), timeout=0.5))
        problem = client.get_status().problem
        return problem and problem.kind == "stalled"

    wait_until("the block stalls", submit_manifest)
    assert client.wait_until_ready().committed.height == 0
    client.prepare_uploads()
    assert [result.header.state_root.hex() for result in client.submit_blocks(blocks)] == roots


def test_halted_cluster_returns_committed_results(start_cluster, dense):
    client = start_cluster("--set coordinator.halt_height=2").open_client()
    for _ in range(2):
        client.prepare_uploads()
        dense.assert_results(list(client.submit_blocks(dense.blocks[:2])), range(1, 3))
    with pytest.raises(kiroa.ApiError, match="no block above height 2"):
        client.submit_block(dense.blocks[2])


def test_blocks_commit_while_the_client_cannot_reach_a_shard(start_cluster, chain):
    genesis, blocks, roots = chain
    cluster = start_cluster(genesis=genesis)
    client = open_cut_off_client(cluster, "shard-0")
    assert [run.shard for run in upload_block(client, blocks[0]).manifest.runs] == [1]
    assert [result.header.state_root.hex() for result in client.submit_blocks(blocks)] == roots


def test_client_that_cannot_reach_the_leader_causes_a_takeover(start_cluster, dense):
    cluster = start_cluster("--coordinators 2")
    leader = cluster.open_client().get_status().coordinator
    client = open_cut_off_client(cluster, leader)
    dense.assert_results([client.submit_block(dense.blocks[0])], range(1, 2))


def test_misframed_large_block_is_refused_with_its_cause(start_cluster, chain):
    genesis, blocks, _ = chain
    client = start_cluster(genesis=genesis).open_client()
    client.prepare_uploads()
    block = kiroa.Block(1, bytes(32), [batch[:-1] for batch in blocks[0].batches])
    with pytest.raises(kiroa.ApiError, match="truncated inside a transaction"):
        client.submit_block(block)
