"""The issue of a feed subscriber with a backlog and a slow link."""

import shutil
import socket
import threading
import time
import tomllib
from contextlib import suppress

import kiroa
from support import Cluster, run_command

BYTES_PER_SECOND = 100_000


def forward_bytes(source, destination):
    with suppress(OSError), source, destination:
        while chunk := source.recv(4096):
            time.sleep(len(chunk) / BYTES_PER_SECOND)
            destination.sendall(chunk)


def run_proxy(listener, port):
    with suppress(OSError):
        while True:
            pair = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for sockets in pair, pair[::-1]:
                threading.Thread(target=forward_bytes, args=sockets, daemon=True).start()


def test_subscriber_with_a_backlog_gets_small_blocks_over_a_slow_link(tmp_path, resources):
    genesis, blocks = tmp_path / "genesis.json", tmp_path / "blocks.bin"
    sizes = ["--accounts", 5000, "--block-count", 200, "--transactions", 200]
    run_command("generate", "--genesis", genesis, "--blocks", blocks, *sizes)
    flags = "--shards 1 --partitions 1 --replicas 1 --set storage.is_feed_enabled=true"
    cluster = Cluster(tmp_path / "cluster", genesis, flags, resources)
    config_path = shutil.copytree(cluster.directory, tmp_path / "client") / "cluster.toml"
    cluster.start_all_nodes()
    run_command("submit", "--dir", cluster.directory, "--blocks", blocks)
    config = config_path.read_text()
    port = tomllib.loads(config)["nodes"]["state-0-0"]["port"]
    listener = resources.enter_context(socket.create_server(("127.0.0.1", 0)))
    threading.Thread(target=run_proxy, args=(listener, port), daemon=True).start()
    config_path.write_text(config.replace(f"port = {port}", f"port = {listener.getsockname()[1]}"))
    with kiroa.Client(config_path.parent, timeout=5) as client:
        for height in 199, 1:
            assert next(client.stream_changes(height)).header.height == height
