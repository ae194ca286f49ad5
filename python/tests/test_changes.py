"""The client while addresses and credentials change."""

import dataclasses
import shutil
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial

import grpc
import pytest
from proxy import ProxiedBundle
from support import TIMEOUT_SECONDS, reserve_ports, run_command, wait_until

import kiroa
from kiroa._cluster import _CHANNEL_OPTIONS, ClusterDirectory
from kiroa._keys import read_private_file
from kiroa.v1.kiroa_pb2 import GetStatusRequest
from kiroa.v1.kiroa_pb2_grpc import CoordinatorStub


def apply_change(cluster, command, *arguments):
    output = run_command(command, "--dir", cluster.directory, *arguments)
    run_command("cluster", "--dir", cluster.directory, "wait", "--timeout", "120s")
    return output


def test_client_follows_a_new_authority_and_a_moved_coordinator(start_cluster, dense):
    cluster = start_cluster()
    client, reader = cluster.open_client(), cluster.open_client(role="query")
    stream, results = reader.stream_results(1), []
    steps = ["rotate admin", "revoke --previous admin"]
    steps += ["rotate ca", "rotate --all", "revoke --previous ca"]
    for step, block in zip(steps, dense.blocks, strict=False):
        apply_change(cluster, "credentials", *step.split())
        client.submit_block(block)
        results.append(next(stream))
    port = reserve_ports(1, cluster.resources)
    run_command("cluster", "--dir", cluster.directory, "move", "coordinator-0", "--port", port)
    assert cluster.processes["coordinator-0"].wait() == 1
    cluster.start_node("coordinator-0")
    client.submit_block(dense.blocks[len(steps)])
    dense.assert_results([*results, next(stream)], range(1, len(steps) + 2))


def test_client_with_an_old_directory_learns_of_a_moved_coordinator(start_cluster, dense):
    cluster = start_cluster()
    directory = cluster.copy_client_directory("client")
    client = cluster.resources.enter_context(kiroa.Client(directory, timeout=60))
    results = [client.submit_block(dense.blocks[0])]
    port = reserve_ports(1, cluster.resources)
    run_command("cluster", "--dir", cluster.directory, "move", "coordinator-0", "--port", port)
    assert cluster.processes["coordinator-0"].wait() == 1
    cluster.start_node("coordinator-0")
    results.append(client.submit_block(dense.blocks[1]))
    dense.assert_results(results, range(1, 3))


def test_client_asks_a_learned_coordinator_for_its_successor(start_cluster, dense):
    cluster = start_cluster(layout="--shards 1 --partitions 1 --replicas 1 --coordinators 1")
    directory = cluster.copy_client_directory("client")
    client = cluster.resources.enter_context(kiroa.Client(directory, timeout=TIMEOUT_SECONDS))
    change_cluster = partial(run_command, "cluster", "--dir", cluster.directory)
    allocate_port = partial(reserve_ports, 1, cluster.resources)
    cluster.start_node(change_cluster("add", "coordinator", "--port", allocate_port()))
    change_cluster("remove", "coordinator-0")
    cluster.processes["coordinator-0"].wait()
    results = [client.submit_block(dense.blocks[0])]
    change_cluster("move", "shard-0", "--port", allocate_port())
    cluster.processes["shard-0"].wait()
    cluster.start_node("shard-0")
    cluster.start_node(change_cluster("move", "state-0-0", "--port", allocate_port()))
    change_cluster("wait", "--timeout", "120s")
    cluster.processes["state-0-0"].wait()
    cluster.start_node(change_cluster("add", "coordinator", "--port", allocate_port()))
    change_cluster("wait", "--timeout", "120s")
    cluster.kill_node("coordinator-1")
    cluster.open_client().wait_until_ready()
    cluster.start_node("coordinator-1")
    results.append(client.submit_block(dense.blocks[1]))
    dense.assert_results(results, range(1, 3))


def test_closed_connection_is_not_reported_as_a_lost_leader(start_cluster, dense, monkeypatch):
    monkeypatch.setattr("kiroa._leader._SILENCE_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    monkeypatch.setattr("kiroa._leader._POLL_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    cluster = start_cluster(layout="--shards 1 --partitions 1 --coordinators 2")
    bundle = ProxiedBundle(cluster, "coordinator")
    client = cluster.resources.enter_context(
        kiroa.Client(bundle.directory, timeout=TIMEOUT_SECONDS)
    )
    client.submit_block(dense.blocks[0])
    tracker, verdicts = client._tracker, []
    poll_node = tracker._poll_node

    def record_verdict(route, stub):
        status = poll_node(route, stub)
        is_lost = tracker._is_lost(int(route.node[-1]), time.monotonic())
        verdicts.append((route.node, status is not None, is_lost))
        return status

    monkeypatch.setattr(tracker, "_poll_node", record_verdict)

    def wait_for_answers():
        """Waits until each coordinator has answered three more polls."""
        start = len(verdicts)

        def count_answers(node):
            return sum(it[:2] == (node, True) for it in verdicts[start:])

        wait_until("both answer", lambda: min(map(count_answers, nodes)) >= 3)

    def close_connections():
        bundle.close_connections()
        wait_for_answers()
        return {node for node, is_answered, _ in verdicts if not is_answered} == nodes

    nodes = {"coordinator-0", "coordinator-1"}
    with ThreadPoolExecutor(1) as executor, client:
        result = executor.submit(next, client.stream_results(2))
        wait_for_answers()
        # A connection that closes between two polls fails none.
        wait_until("a poll of each has failed", close_connections)
        client.submit_block(dense.blocks[1])
        assert result.result().header.height == 2
    assert not any(is_lost for *_, is_lost in verdicts)


def test_revoked_client_gets_the_cause_without_retries(start_cluster, tmp_path):
    cluster = start_cluster()
    bundle = apply_change(cluster, "credentials", "add", "indexer")
    with kiroa.Client(shutil.copytree(bundle, tmp_path / "indexer"), timeout=120) as client:
        client.get_config()
        apply_change(cluster, "credentials", "revoke", "indexer")
        with pytest.raises(kiroa.CallError, match="credentials of indexer is revoked"):
            client.get_config()


def test_client_refuses_revoked_nodes_on_open_and_new_connections(start_cluster, dense, tmp_path):
    cluster = start_cluster("--set storage.is_feed_enabled=true")
    list(cluster.open_client().submit_blocks(dense.blocks[:2]))
    directory = cluster.copy_client_directory("client")
    client = cluster.resources.enter_context(kiroa.Client(directory, timeout=3))
    results = client.stream_results(1)
    next(results)
    for node in ("coordinator-0", "state-0-0"):
        run_command("credentials", "--dir", directory, "revoke", node)
    # The client reads its directory every 0.25 s.
    time.sleep(0.3)
    new_client = cluster.resources.enter_context(kiroa.Client(directory, timeout=3))
    calls = [partial(next, results)]
    for reader in (client, new_client):
        calls += [reader.get_config, partial(next, reader.stream_changes(1))]
    with ThreadPoolExecutor(len(calls)) as executor:
        for call in list(map(executor.submit, calls)):
            with pytest.raises(kiroa.ClusterTimeoutError, match=r"generation 0 .* is revoked"):
                call.result()
    with client.open_channel("coordinator-0") as channel, pytest.raises(grpc.RpcError):
        CoordinatorStub(channel).GetStatus(GetStatusRequest())


def test_client_refuses_a_revoked_authority_that_its_file_still_has(start_cluster, tmp_path):
    cluster = start_cluster()
    directory = cluster.copy_client_directory("client")
    run_command("credentials", "--dir", directory, "rotate", "ca")
    edited = shutil.copytree(directory, tmp_path / "edited")
    for step in ("rotate --all", "revoke --previous ca"):
        run_command("credentials", "--dir", edited, *step.split())
    with kiroa.Client(directory, timeout=3) as client:
        results = client.stream_results(0)
        next(results)
        shutil.copy(edited / "cluster.toml", directory)
        for call in (partial(next, results), client.get_config):
            with pytest.raises(kiroa.ClusterTimeoutError):
                call()


def test_client_refuses_the_key_that_another_copy_of_the_directory_issued(start_cluster):
    cluster = start_cluster()
    directory = cluster.copy_client_directory("client")
    apply_change(cluster, "credentials", "rotate", "coordinator-0")
    run_command("credentials", "--dir", directory, "rotate", "coordinator-0")
    with kiroa.Client(directory, timeout=3) as client:
        results = client.stream_results(0)
        next(results)
        run_command("credentials", "--dir", directory, "revoke", "--previous", "coordinator-0")
        for call in (partial(next, results), client.get_config):
            with pytest.raises(kiroa.ClusterTimeoutError):
                call()


def test_client_refuses_a_file_whose_revocation_is_damaged(start_cluster, tmp_path):
    directory = start_cluster().copy_client_directory("client")
    for step in ("add indexer --role query", "revoke shard-0"):
        run_command("credentials", "--dir", directory, *step.split())
    kiroa.Client(directory).close()
    path = directory / "cluster.toml"
    path.write_text(path.read_text().replace("min_generation = 1", "min_generation = 0"))
    with pytest.raises(kiroa.ConfigurationError, match="checksum"):
        kiroa.Client(directory)


def test_client_reads_its_rotated_key_when_a_node_refuses_the_old_one(start_cluster, monkeypatch):
    cluster = start_cluster()
    client = cluster.open_client()
    client.get_config()
    # The nodes then always load the change before the client does.
    monkeypatch.setattr("kiroa._cluster._RELOAD_INTERVAL_SECONDS", 3600)
    for step in ("rotate", "revoke --previous"):
        apply_change(cluster, "credentials", *step.split(), "admin")
    client.get_config()


def test_unused_channel_stops_repeating_a_failed_handshake(start_cluster):
    route = ClusterDirectory(start_cluster().directory, None).find_route("coordinator-0")
    # The node has no certificate of this generation, as after a replacement of its key.
    with dataclasses.replace(route, generation=7).open_channel() as channel:
        with pytest.raises(grpc.RpcError):
            CoordinatorStub(channel).GetStatus(GetStatusRequest())
        states = []
        channel.subscribe(states.append)
        wait_until("the channel is idle", lambda: grpc.ChannelConnectivity.IDLE in states)
        channel.unsubscribe(states.append)


def test_client_never_adopts_a_key_with_another_certificate(dense, tmp_path, monkeypatch):
    directory = tmp_path / "cluster"
    run_command("init", "--dir", directory, "--genesis", dense.genesis_path)
    key, certificate = (directory / "credentials" / f"admin.{it}" for it in ("key", "crt"))
    cluster, old_pair = (
        ClusterDirectory(directory, "admin"),
        (key.read_bytes(), certificate.read_bytes()),
    )

    def read_before_rotation(path):
        content = read_private_file(path)
        run_command("credentials", "--dir", directory, "rotate", "admin")
        return content

    monkeypatch.setattr("kiroa._cluster._RELOAD_INTERVAL_SECONDS", 0)
    with monkeypatch.context() as patch:
        patch.setattr("kiroa._cluster.read_private_file", read_before_rotation)
        assert cluster.find_route("shard-0").pem_files[1:] == old_pair
    new_pair = key.read_bytes(), certificate.read_bytes()
    assert cluster.find_route("shard-0").pem_files[1:] == new_pair != old_pair
    certificate.write_bytes(old_pair[1])
    with pytest.raises(kiroa.ConfigurationError, match="is not the key of"):
        kiroa.Client(directory)


def test_final_error_of_an_earlier_poll_is_not_raised_after_the_repair(start_cluster, dense):
    cluster = start_cluster("--coordinators 2")
    cluster.open_client().submit_block(dense.blocks[0])
    nodes = ["state-1-0", "coordinator-0", "coordinator-1"]
    data, moved = cluster.directory / "data/state-1-0", cluster.directory / "moved"
    for node in nodes:
        cluster.kill_node(node)
    data.rename(moved)
    for node in nodes:
        cluster.start_node(node)
    clients = [cluster.open_client() for _ in range(8)]
    # Each round can leave the answer of the second coordinator unread.
    for client in clients * 3:
        with pytest.raises(kiroa.ApiError) as failure:
            client.get_config()
        assert failure.value.kind == "stale_partition"
    cluster.kill_node("state-1-0")
    shutil.rmtree(data)
    moved.rename(data)
    for node in nodes:
        cluster.kill_node(node)
    cluster.start_all_nodes()
    for client in clients:
        client.get_config()


def test_client_accepts_every_generation_that_is_not_revoked(start_cluster, dense, tmp_path):
    cluster = start_cluster()
    for step in ("rotate", "revoke --previous"):
        apply_change(cluster, "credentials", *step.split(), "coordinator-0")
    behind = cluster.copy_client_directory("behind")
    apply_change(cluster, "credentials", "rotate", "coordinator-0")
    ahead = cluster.copy_client_directory("ahead")
    run_command("credentials", "--dir", ahead, "rotate", "coordinator-0")
    for directory in (behind, ahead):
        with kiroa.Client(directory) as client:
            dense.assert_results([client.submit_block(dense.blocks[0])], range(1, 2))
        with kiroa.Client(directory) as client, client.open_channel("coordinator-0") as channel:
            CoordinatorStub(channel).GetStatus(GetStatusRequest())


def test_open_channel_follows_key_replacements_of_its_node(start_cluster, monkeypatch):
    cluster = start_cluster()
    monkeypatch.setattr("kiroa._cluster._RELOAD_INTERVAL_SECONDS", 0)

    def replace_key():
        for step in ("rotate", "revoke --previous"):
            apply_change(cluster, "credentials", *step.split(), "coordinator-0")

    replace_key()
    with cluster.open_client().open_channel("coordinator-0") as channel:
        get_status = CoordinatorStub(channel).GetStatus
        get_status(GetStatusRequest())
        replace_key()
        cluster.kill_node("coordinator-0")
        cluster.start_node("coordinator-0")
        get_status.future(GetStatusRequest(), timeout=60, wait_for_ready=True).result()


@pytest.mark.parametrize("name", ["admin.key", "admin.crt", "ca.crt"])
def test_client_with_an_unusable_file_applies_a_revocation(dense, tmp_path, monkeypatch, name):
    directory = tmp_path / "cluster"
    run_command("init", "--dir", directory, "--genesis", dense.genesis_path)
    monkeypatch.setattr("kiroa._cluster._RELOAD_INTERVAL_SECONDS", 0)
    cluster = ClusterDirectory(directory, "admin")
    route = cluster.find_route("coordinator-0")
    run_command("credentials", "--dir", directory, "revoke", "coordinator-0")
    (directory / "credentials" / name).write_text("damaged")
    assert cluster.is_revoked(route)
    assert cluster.find_route("coordinator-0").pem_files == route.pem_files


def test_proposal_above_the_limit_raises_busy(start_cluster, dense):
    client = start_cluster().open_client()
    rivals = (
        dataclasses.replace(dense.blocks[0], fee_recipient=bytes([index]) * 32)
        for index in range(256)
    )
    with pytest.raises(kiroa.ApiError) as failure:
        list(map(client.speculate_block, rivals))
    assert failure.value.kind == "busy"


def serve_names(server, get_address):
    """Answers every question for an IPv4 address with `get_address()`, until `server` closes."""
    with suppress(OSError):
        while True:
            query, sender = server.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            is_ipv4 = question.endswith(b"\0\1\0\1")
            record = struct.pack(">HHHIH", 0xC00C, 1, 1, 0, 4) + socket.inet_aton(get_address())
            header = query[:2] + struct.pack(">5H", 0x8180, 1, is_ipv4, 0, 0)
            server.sendto(header + question + record * is_ipv4, sender)


def test_channel_resolves_its_name_again_long_before_the_default_of_30_s():
    with ExitStack() as resources:
        port, addresses = reserve_ports(1, resources), []
        resolver = resources.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        resolver.bind(("127.0.0.1", 0))
        arguments = [resolver, lambda: addresses[-1]]
        threading.Thread(target=serve_names, args=arguments, daemon=True).start()
        target = f"dns://127.0.0.1:{resolver.getsockname()[1]}/node.test:{port}"
        channel = resources.enter_context(grpc.insecure_channel(target, _CHANNEL_OPTIONS))
        for address in ("127.0.0.1", "127.0.0.2"):
            addresses.append(address)
            server = grpc.server(ThreadPoolExecutor(1))
            server.add_insecure_port(f"{address}:{port}")
            server.start()
            with pytest.raises(grpc.RpcError) as failure:
                channel.unary_unary("/test/Call")(b"", timeout=20, wait_for_ready=True)
            server.stop(grace=1).wait()
            assert failure.value.code() == grpc.StatusCode.UNIMPLEMENTED
