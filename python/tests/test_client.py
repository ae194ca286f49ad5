"""The client and the gRPC API on live clusters."""

import dataclasses
import itertools
import json
import os
import queue
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import grpc
import pytest
from google.protobuf.descriptor_pool import DescriptorPool
from grpc_health.v1.health_pb2 import HealthCheckRequest, HealthCheckResponse
from grpc_health.v1.health_pb2_grpc import HealthStub
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import (
    ProtoReflectionDescriptorDatabase,
)
from support import (
    REPOSITORY,
    TIMEOUT_SECONDS,
    Cluster,
    derive_synthetic_key,
    run_command,
    wait_until,
)

import kiroa
from kiroa._cluster import _CHANNEL_OPTIONS
from kiroa.v1 import kiroa_pb2, kiroa_pb2_grpc

REPLICATED = "--coordinators 2 --replicas 3"
FEE_RECIPIENT = b"\xfe" * 32


def take_results(results, count):
    return list(itertools.islice(results, count))


def assert_refused(kind, call, *arguments, **options):
    with pytest.raises(kiroa.ApiError) as failure:
        call(*arguments, **options)
    assert (failure.value.kind, failure.value.is_retryable) == (kind, False)
    return failure.value


def write_genesis(path, key):
    account = {"address": key.address.hex(), "asset": 0, "amount": 1000}
    assets = [{"id": 0, "issuer": key.address.hex()}]
    genesis = {"chain_id": 7, "min_fee": 1, "assets": assets, "balances": [account]}
    path.write_text(json.dumps(genesis))
    return path


def test_pipelined_blocks_reproduce_the_vector_also_when_replayed(start_cluster, dense):
    client = start_cluster().open_client()
    last_height = len(dense.blocks)
    dense.assert_results(list(client.submit_blocks(dense.blocks[:5])), range(1, 6))
    dense.assert_results(list(client.submit_blocks(dense.blocks)), range(1, last_height + 1))
    dense.assert_results([client.get_result(3)], range(3, 4))
    assert client.acknowledged_height == client.get_status().committed.height == last_height
    assert list(client.submit_blocks([])) == []


def test_every_operation_changes_the_proven_records(start_cluster, tmp_path):
    issuer, holder = kiroa.SigningKey.generate(), kiroa.SigningKey.generate()
    client = start_cluster(genesis=write_genesis(tmp_path / "genesis.json", issuer)).open_client()
    assert client.get_config() == (7, 1)
    operations = [
        kiroa.Transfer([kiroa.Output(holder.address, 100), kiroa.Output(holder.address, 20)]),
        kiroa.Mint(holder.address, 50),
        kiroa.Burn(30),
        kiroa.Burn(10**6),
    ]
    template = kiroa.Transaction(
        chain_id=7, sender=issuer.address, nonce=4, fee=2, operation=kiroa.Sweep(issuer.address)
    )
    transactions = [
        dataclasses.replace(template, nonce=nonce, operation=operation).sign(issuer)
        for nonce, operation in enumerate(operations)
    ]
    sweep = dataclasses.replace(template, sender=holder.address, nonce=0, fee_payer=issuer.address)
    freeze = dataclasses.replace(template, operation=kiroa.SetFrozen(holder.address, True))
    transactions += [sweep.sign(holder, issuer), freeze.sign(issuer)]
    result = client.submit_block(kiroa.Block.from_transactions(1, FEE_RECIPIENT, transactions))
    assert result.list_statuses() == [0, 0, 0, kiroa.Status.INSUFFICIENT_FUNDS, 0, 0]
    addresses = [issuer.address, holder.address, FEE_RECIPIENT]
    assert [client.get_balance(address) for address in addresses] == [1008, 0, 12]
    assert [client.get_nonce(address) for address in addresses] == [5, 1, 0]
    assert [client.is_frozen(address) for address in addresses] == [False, True, False]
    assert (client.get_asset(0), client.get_asset(1)) == ((issuer.address, 1020), None)


def test_queries_answer_at_each_retained_height_and_refuse_others(start_cluster, tmp_path):
    key, recipient = kiroa.SigningKey.generate(), b"\1" * 32
    genesis = write_genesis(tmp_path / "genesis.json", key)
    cluster = start_cluster("--set replica.retained_version_count=4", genesis)
    client = cluster.open_client()
    for nonce in range(12):
        payment = kiroa.sign_payment(key, recipient, 10, chain_id=7, nonce=nonce, fee=1)
        client.submit_block(kiroa.Block.from_transactions(nonce + 1, FEE_RECIPIENT, [payment]))
    reader = cluster.open_client(role="query")
    assert [reader.get_balance(recipient, height=height) for height in (10, 11)] == [100, 110]
    assert reader.get_balance(recipient) == 120
    assert_refused("not_committed", reader.get_balance, recipient, height=13)
    assert_refused("not_retained", reader.get_balance, recipient, height=1)


def test_proofs_of_many_keys_lead_to_the_roots_of_the_vector(start_cluster, dense):
    client = start_cluster().open_client()
    list(client.submit_blocks(dense.blocks[:6]))
    seed = dense.genesis["synthetic"]["seed"]
    keys = [kiroa.derive_balance_key(derive_synthetic_key(seed, i).address) for i in range(2500)]
    for height in (0, 3, 6):
        root = bytes.fromhex(dense.expected[height]["state_root"])
        records = client.get_records(keys, height=height, state_root=root).records
        assert [record.key for record in records] == keys
        proof_kinds = {(bool(record.value), bool(record.leaf)) for record in records}
        assert proof_kinds == {(True, True), (False, True), (False, False)}
    with pytest.raises(kiroa.InvalidResponseError, match="expected state_root"):
        client.get_records(keys[:1], height=3, state_root=root)


def test_refused_blocks_raise_typed_errors_and_change_nothing(start_cluster, dense):
    client = start_cluster().open_client()
    client.submit_block(dense.blocks[0])
    error = assert_refused("height_gap", client.submit_block, dense.blocks[3])
    assert error.fields == {"expected_height": 2, "height": 4}
    rival = kiroa.Block(1, FEE_RECIPIENT, [])
    assert_refused("conflicting_block", list, client.submit_blocks([rival, dense.blocks[1]]))
    assert client.get_status().committed.height == 1
    results = client.submit_blocks([dense.blocks[1], dense.blocks[3]])
    dense.assert_results([next(results)], range(2, 3))
    with pytest.raises(ValueError, match="after height 2 has height 4"):
        next(results)
    client.acknowledge_height(9)
    assert_refused("behind_client", client.submit_block, dense.blocks[2])


def test_queries_below_the_acknowledged_height_raise_behind_client(start_cluster, dense):
    client = start_cluster().open_client()
    client.submit_block(dense.blocks[0])
    client.acknowledge_height(2)
    for query, argument in [(client.get_records, [bytes(32)]), (client.check_transactions, [b""])]:
        error = assert_refused("behind_client", query, argument)
        assert error.fields == {"committed_height": 1, "acknowledged_height": 2}
    assert client.get_records([bytes(32)], height=1).header.height == 1


def test_encoded_block_raises_type_error(start_cluster, dense):
    client, encoded = start_cluster().open_client(), dense.blocks[1].encode()
    for call in (client.submit_block, client.speculate_block):
        with pytest.raises(TypeError, match=r"expected a kiroa\.Block, found bytes"):
            call(encoded)
    results = client.submit_blocks([dense.blocks[0], encoded])
    dense.assert_results([next(results)], range(1, 2))
    with pytest.raises(TypeError, match="found bytes"):
        next(results)


def test_history_id_may_be_in_upper_case(start_cluster):
    cluster = start_cluster()
    history_id = cluster.open_client().history_id
    client = cluster.open_client(history_id=history_id.upper())
    assert (client.history_id, client.get_result(0).header.height) == (history_id, 0)


def test_next_block_does_not_follow_a_rival_of_the_clients_last_commit(tmp_path, dense):
    with ExitStack() as resources:
        flags = "--shards 1 --partitions 1"
        cluster = Cluster(tmp_path / "cluster", dense.genesis_path, flags, resources)
        unused_copy = shutil.copytree(cluster.directory, tmp_path / "copy")
        cluster.start_all_nodes()
        submitter, finalizer = cluster.open_client(), cluster.open_client()
        finalizer.finalize_proposal(submitter.submit_block(dense.blocks[0]).header)
        for node in cluster.nodes:
            cluster.kill_node(node)
        cluster.directory = unused_copy
        cluster.start_all_nodes()
        rival = kiroa.Block(1, FEE_RECIPIENT, [])
        cluster.open_client().submit_block(rival)
        for client in (submitter, finalizer):
            assert_refused("unknown_version", client.submit_block, dense.blocks[1])
        assert len(list(submitter.submit_blocks([rival, dense.blocks[1]]))) == 2


def test_neither_a_result_stream_nor_a_resubmitter_continues_on_another_chain(tmp_path, dense):
    with ExitStack() as resources:
        flags = "--shards 1 --partitions 1"
        cluster = Cluster(tmp_path / "cluster", dense.genesis_path, flags, resources)
        unused_copy = shutil.copytree(cluster.directory, tmp_path / "copy")
        cluster.start_all_nodes()
        results = cluster.open_client().stream_results(1)
        submitter = cluster.open_client()
        assert submitter.submit_block(dense.blocks[0]) == next(results)
        for index in (1, 0):
            submitter.submit_block(dense.blocks[index])
        replayer = cluster.open_client()
        replayer.submit_block(dense.blocks[1])
        for node in cluster.nodes:
            cluster.kill_node(node)
        cluster.directory = unused_copy
        cluster.start_all_nodes()
        other_chain = [kiroa.Block(1, FEE_RECIPIENT, []), dense.blocks[1]]
        assert len(list(cluster.open_client().submit_blocks(other_chain))) == 2
        assert_refused("unknown_version", next, results)
        assert_refused("unknown_version", submitter.submit_block, dense.blocks[2])
        # Both chains have an equal block at height 2.
        assert_refused("unknown_version", list, replayer.submit_blocks(dense.blocks[1:3]))
        assert_refused("unknown_version", replayer.submit_block, dense.blocks[2])


def test_block_at_the_size_limit_commits(start_cluster):
    block = kiroa.Block.from_transactions(1, FEE_RECIPIENT, [bytes((64 << 20) - 56)])
    assert len(block.encode()) == 64 << 20
    result = start_cluster().open_client().submit_block(block)
    assert result.list_statuses() == [kiroa.Status.MALFORMED]
    with pytest.raises(ValueError, match="at most 67108864 bytes"):
        kiroa.Block(1, FEE_RECIPIENT, [block.batches[0] + b"\0"])


def test_only_the_finalized_proposal_commits(start_cluster, dense):
    client = start_cluster().open_client()
    rival = client.speculate_block(kiroa.Block(1, FEE_RECIPIENT, []))
    first = client.speculate_block(dense.blocks[0])
    client.speculate_block(dense.blocks[1], parent=first.header)
    assert client.get_status().committed.height == 0
    assert client.abandon_proposals(2) == 1
    dense.assert_results([client.finalize_proposal(first.header)], range(1, 2))
    with pytest.raises(kiroa.ApiError):
        client.finalize_proposal(rival.header)


def test_query_credentials_read_but_cannot_change_anything(start_cluster, dense, tmp_path):
    cluster = start_cluster()
    bundle = tmp_path / "bundle"
    patterns = shutil.ignore_patterns("data", "admin.*", "*-*")
    shutil.copytree(cluster.directory, bundle, ignore=patterns)
    proposal = cluster.open_client().speculate_block(dense.blocks[0])
    with kiroa.Client(bundle) as client, client.open_channel("shard-0") as channel:
        for call, argument in [
            (client.submit_block, dense.blocks[0]),
            (client.speculate_block, dense.blocks[0]),
            (client.finalize_proposal, proposal.header),
            (client.abandon_proposals, 1),
        ]:
            with pytest.raises(kiroa.CallError, match="needs the admin credentials") as failure:
                call(argument)
            assert failure.value.code == grpc.StatusCode.PERMISSION_DENIED
        with pytest.raises(grpc.RpcError, match="PERMISSION_DENIED"):
            kiroa_pb2_grpc.ShardStub(channel).PreloadBatch(kiroa_pb2.PreloadBatchRequest())
        assert client.get_records([kiroa.CONFIG_KEY]).header.height == 0
    with pytest.raises(kiroa.ConfigurationError, match=r"admin\.key"):
        kiroa.Client(bundle, role="admin")


def test_result_stream_resumes_across_a_coordinator_restart(start_cluster, dense):
    cluster = start_cluster()
    writer, results = cluster.open_client(), cluster.open_client(role="query").stream_results(2)
    list(writer.submit_blocks(dense.blocks[:4]))
    dense.assert_results(take_results(results, 3), range(2, 5))
    with ThreadPoolExecutor() as executor:
        later_results = executor.submit(take_results, results, 4)
        cluster.kill_node("coordinator-0")
        cluster.start_node("coordinator-0")
        list(writer.submit_blocks(dense.blocks[4:8]))
        dense.assert_results(later_results.result(), range(5, 9))
    dense.assert_results(take_results(writer.stream_results(1), 8), range(1, 9))


def test_clients_reconnect_after_each_of_many_restarts(start_cluster, dense):
    cluster = start_cluster()
    writer, results = cluster.open_client(), cluster.open_client(role="query").stream_results(1)
    with ThreadPoolExecutor() as executor:
        for block in dense.blocks[:15]:
            streamed = executor.submit(next, results)
            cluster.kill_node("coordinator-0")
            cluster.start_node("coordinator-0")
            assert writer.submit_block(block) == streamed.result()


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_submitter_and_stream_follow_a_standby_that_takes_over(start_cluster, dense, fault):
    cluster = start_cluster(REPLICATED)
    client, blocks = cluster.open_client(), queue.Queue()
    committed = client.submit_blocks(iter(blocks.get, None))
    streamed = cluster.open_client().stream_results(1)
    for block in dense.blocks[:3]:
        blocks.put(block)
    for results in (committed, streamed):
        dense.assert_results(take_results(results, 3), range(1, 4))
    old_leader = client.get_status().coordinator
    getattr(cluster, fault)(old_leader)
    for block in [*dense.blocks[3:], None]:
        blocks.put(block)
    heights = range(4, len(dense.blocks) + 1)
    dense.assert_results(list(committed), heights)
    dense.assert_results(take_results(streamed, len(heights)), heights)
    assert client.get_status().coordinator != old_leader
    cluster.resume_node(old_leader)
    assert client.get_records([kiroa.CONFIG_KEY]).header.height == heights[-1]


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_calls_time_out_without_a_coordinator(start_cluster, dense, fault):
    cluster = start_cluster()
    client = cluster.open_client(timeout=2)
    client.get_status()
    getattr(cluster, fault)("coordinator-0")
    for call in (lambda: client.submit_block(dense.blocks[0]), client.get_config):
        with pytest.raises(kiroa.ClusterTimeoutError, match="within 2 s; last cause"):
            call()


def test_timeout_names_the_refusal_of_the_coordinator(start_cluster, dense):
    cluster = start_cluster()
    cluster.kill_node("shard-0")
    cluster.kill_node("shard-1")
    observer = cluster.open_client()
    wait_until("no shard is usable", lambda: observer.get_status().problem)
    client = cluster.open_client(timeout=2)
    client.get_status()

    def submit_block(_):
        with pytest.raises(kiroa.ClusterTimeoutError, match="no shard is usable"):
            client.submit_block(dense.blocks[0])

    # The timeouts fall at every phase of the retries.
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(submit_block, range(12)))


def test_open_result_streams_block_neither_other_calls_nor_each_other(start_cluster, dense):
    client = start_cluster().open_client()
    streams = [client.stream_results(1) for _ in range(300)]
    for block in dense.blocks[:2]:
        result = client.submit_block(block)
        assert all(next(stream) == result for stream in streams)


def test_proposal_whose_parent_lost_has_a_final_rival(start_cluster, dense):
    client = start_cluster().open_client()
    parent = client.speculate_block(dense.blocks[0]).header
    child = client.speculate_block(dense.blocks[1], parent).header
    client.submit_block(dataclasses.replace(dense.blocks[0], fee_recipient=FEE_RECIPIENT))
    lost = client.speculate_block(dense.blocks[1]).header
    client.abandon_proposals(0)
    for header, expected in ((child, True), (lost, False)):
        with pytest.raises(kiroa.ApiError) as failure:
            client.finalize_proposal(header)
        assert failure.value.fields["has_final_rival"] is expected


def test_proposal_has_a_final_rival_if_another_chain_passes_it_after_the_refusal(
    start_cluster, dense, monkeypatch
):
    cluster = start_cluster()
    client, other_client = cluster.open_client(), cluster.open_client()
    parent = client.speculate_block(dense.blocks[0]).header
    child = client.speculate_block(dense.blocks[1], parent).header
    other_client.submit_block(dataclasses.replace(dense.blocks[0], fee_recipient=FEE_RECIPIENT))

    def commit_and_get_status():
        other_client.submit_block(dense.blocks[1])
        return other_client.get_status()

    monkeypatch.setattr(client, "get_status", commit_and_get_status)
    with pytest.raises(kiroa.ApiError) as failure:
        client.finalize_proposal(child)
    assert failure.value.fields["has_final_rival"]


def test_stream_times_out_only_while_its_coordinator_is_silent(start_cluster, dense, monkeypatch):
    cluster = start_cluster()
    # Without keepalives, only the client's timeout can end the stream.
    options = [option for option in _CHANNEL_OPTIONS if option[0] != "grpc.keepalive_time_ms"]
    monkeypatch.setattr("kiroa._cluster._CHANNEL_OPTIONS", [*options, ("grpc.http2.bdp_probe", 0)])
    with ThreadPoolExecutor() as executor, cluster.open_client(timeout=5) as reader:
        results = reader.stream_results(1)
        waiting = executor.submit(next, results)
        assert not wait([waiting], timeout=6).done
        assert cluster.open_client().submit_block(dense.blocks[0]) == waiting.result()
        cluster.pause_node("coordinator-0")
        error = executor.submit(next, results).exception(TIMEOUT_SECONDS)
        assert isinstance(error, kiroa.ClusterTimeoutError)


def test_close_ends_a_waiting_stream(start_cluster, dense):
    client = start_cluster().open_client()
    client.submit_block(dense.blocks[0])
    results = client.stream_results(1)
    next(results)
    with ThreadPoolExecutor() as executor:
        waiting = executor.submit(next, results)
        client.close()
        with pytest.raises(ValueError, match="closed"):
            waiting.result()


def test_reflection_describes_the_api_on_every_role(start_cluster):
    client = start_cluster().open_client(role="query")
    for node, name in [
        ("coordinator-0", "Coordinator"),
        ("shard-0", "Shard"),
        ("state-1-0", "State"),
    ]:
        with client.open_channel(node) as channel:
            database = ProtoReflectionDescriptorDatabase(channel)
            services = set(database.get_services())
            assert {f"kiroa.v1.{name}", "grpc.health.v1.Health"} <= services
            reflected = DescriptorPool(database).FindServiceByName(f"kiroa.v1.{name}")
            expected = kiroa_pb2.DESCRIPTOR.services_by_name[name]
            assert list(reflected.methods_by_name) == list(expected.methods_by_name)


def test_health_follows_the_ability_to_take_blocks(start_cluster):
    cluster = start_cluster("--coordinators 2")
    client = cluster.open_client(role="query")

    def is_serving(node, service="kiroa.v1.Coordinator"):
        with client.open_channel(node) as channel:
            response = HealthStub(channel).Check(HealthCheckRequest(service=service))
        return response.status == HealthCheckResponse.SERVING

    def count_serving_coordinators():
        return is_serving("coordinator-0") + is_serving("coordinator-1")

    assert all(is_serving(node, "") for node in cluster.nodes)
    wait_until("one coordinator serves", lambda: count_serving_coordinators() == 1)
    cluster.kill_node("state-0-0")
    wait_until("no coordinator serves", lambda: count_serving_coordinators() == 0)
    cluster.start_node("state-0-0")
    wait_until("one coordinator serves again", lambda: count_serving_coordinators() == 1)


def test_readme_example_prints_what_it_states(start_cluster, tmp_path):
    run_command("key", "new", tmp_path / "alice.key")
    key = kiroa.SigningKey.load(tmp_path / "alice.key")
    start_cluster(genesis=write_genesis(tmp_path / "genesis.json", key))
    readme = (REPOSITORY / "python/README.md").read_text()
    source = re.search(r"```python\n(.*?)```", readme, re.DOTALL)[1]
    environment = os.environ | {"PYTHONWARNINGS": "error"}
    output = subprocess.run(
        [sys.executable, "-c", source],
        cwd=tmp_path,
        env=environment,
        capture_output=True,
        text=True,
    )
    assert (output.returncode, output.stderr) == (0, "")
    assert output.stdout.splitlines() == re.findall(r"print\(.*\)  # (.*)", source)
