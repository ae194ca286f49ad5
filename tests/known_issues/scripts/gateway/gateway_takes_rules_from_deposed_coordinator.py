"""Cuts the leader off from the other nodes during the rolling restart for rules 2 (docs/administration.md), before its own restart.

The standby takes over, and the chain passes the height. The gateway must then have the chain's rules, header hashes and proofs, and start again.
With --control, the leader is not cut off.
"""

import threading
import time

import kiroa
from kiroa.v1 import kiroa_pb2, kiroa_pb2_grpc

from local_devnet import (
    BASE_PORT,
    GATEWAY_PORT,
    GATEWAY_URL,
    IS_CONTROL,
    build_genesis,
    derive_key,
    fetch_json,
    get_height,
    is_serving,
    require,
    run_script,
    sign_transfer,
    wait_until,
)

NODES = ["coordinator-0", "coordinator-1", "shard-0", "state-0-0"]


def run_wallet(key, stop_event, reports):
    gateway = kiroa.Gateway(GATEWAY_URL)
    while not stop_event.is_set():
        try:
            [report] = gateway.commit_transactions([sign_transfer(key, key, 1, len(reports))], 2)
            reports += [report] * (report.state == "committed")
        except kiroa.GatewayError:
            pass


def run_case(fixture):
    alice, directory, reports, stop_event = derive_key("alice"), fixture.directory, [], threading.Event()
    fixture.write_genesis(build_genesis([(alice, 0, 10**9)], {0: alice}))
    flags = "--shards 1 --partitions 1 --coordinators 2 --set storage.is_feed_enabled=true".split()
    fixture.run_command("init", "--dir", directory, "--genesis", fixture.genesis_path, "--base-port", BASE_PORT, *flags)
    spawn_node = lambda name: fixture.spawn_command(f"{name}.log", "node", "--dir", directory, "--name", name, "--enable-fault-control")
    spawn_gateway = lambda: fixture.spawn_command("gateway.log", "gateway", "--dir", directory, "--listen", f"127.0.0.1:{GATEWAY_PORT}")
    nodes = {name: spawn_node(name) for name in NODES}
    fixture.spawn_command("sequencer.log", "sequencer", "--dir", directory)
    require(wait_until(lambda: (directory / "blocks.bin").exists(), 60), "the sequencer has not started")
    gateway = spawn_gateway()
    require(wait_until(is_serving, 60), "the gateway does not serve")
    threading.Thread(target=run_wallet, args=(alice, stop_event, reports), daemon=True).start()
    rules_height, config_path = get_height() + 240, directory / "cluster.toml"
    config_path.write_text(f'rules = "1,2@{rules_height}"\n' + config_path.read_text())
    fixture.run_command("cluster", "--dir", directory, "update")
    with kiroa.Client(directory) as client:
        leader = client.wait_until_ready().coordinator
        others = [name for name in NODES if name != leader]
        for name in others:
            nodes[name].terminate()
            nodes[name].wait(30)
            nodes[name] = spawn_node(name)
            time.sleep(1.5)
        require(client.wait_until_ready().coordinator == leader and get_height() < rules_height - 20, "the restarts were too slow")
        set_faults = lambda peers: kiroa_pb2_grpc.AdminStub(client.open_channel(leader)).SetFaults(
            kiroa_pb2.SetFaultsRequest(blocked_inbound_peers=peers, blocked_outbound_peers=peers), timeout=10
        )
        if not IS_CONTROL:
            set_faults(others)
        require(wait_until(lambda: reports[-1].height > rules_height + 10, 90), "the chain has not passed the height")
        stop_event.set()
        report, status, problems = reports[-1], fetch_json("/v1/status"), []
        block, header = fetch_json(f"/v1/blocks/{report.height}"), client.get_result(report.height).header
        proof = kiroa.Gateway(GATEWAY_URL).get_proof(report.id)
        require(header.rules.version == 2, "the cluster has not changed its rules")
        if status["rules_version"] != 2:
            problems.append(f"/v1/status has rules_version {status['rules_version']} and authority {status['authority']} at height {status['height']}")
        if block["header_hash"] != header.compute_hash().hex():
            problems.append(f"/v1/blocks/{report.height} has header_hash {block['header_hash'][:12]}, the cluster {header.compute_hash().hex()[:12]}")
        gateway.terminate()
        gateway.wait(30)
        if not IS_CONTROL:
            set_faults([])
        time.sleep(3)
    gateway = spawn_gateway()
    wait_until(lambda: gateway.poll() is not None or is_serving(), 30)
    if gateway.poll() is not None:
        problems.append(f"after the link's repair, the restarted gateway exits: {fixture.read_last_line('gateway.log')[:75]}")
        (directory / "gateway").rename(fixture.root / "old-index")
        spawn_gateway()
        require(wait_until(is_serving, 60), "a new index does not serve")
    try:
        kiroa.verify_receipt(proof, kiroa.Gateway(GATEWAY_URL).get_block(report.height).commitment)
    except ValueError:
        problems.append("the proof of a committed payment does not lead to the block's commitment")
    return bool(problems), f"rules 2 begin at height {rules_height}; " + ("; ".join(problems) or "the gateway agrees with the cluster")


run_script(run_case)
