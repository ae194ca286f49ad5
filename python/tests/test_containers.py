"""The programs under the restrictions of a container."""

import ctypes
import os
import signal
import struct
import subprocess
from pathlib import Path

import pytest
from support import PROGRAM, TIMEOUT_SECONDS, reserve_ports, run_command, start_process, wait_until

LAYOUT = "--shards 1 --partitions 1 --replicas 1 --coordinators 1"
UNSHARE = ["unshare", "--user", "--map-root-user", "--pid", "--mount-proc", "--kill-child"]
IO_URING_SETUP = 425


def is_catching_sigterm(pid):
    mask = Path(f"/proc/{pid}/status").read_text().split("SigCgt:")[1].split()[0]
    return int(mask, 16) >> (signal.SIGTERM - 1) & 1


def test_sigterm_ends_each_server_as_the_first_process(create_cluster, resources, tmp_path):
    if subprocess.run([*UNSHARE, "true"], check=False).returncode != 0:
        pytest.skip("user namespaces are unavailable")
    cluster = create_cluster(LAYOUT)
    for node in ("coordinator-0", "state-0-0"):
        cluster.start_node(node)
    commands = [
        ["node", "--name", "shard-0"],
        ["sequencer"],
        ["backup", "--to", tmp_path / "backup"],
        ["gateway", "--listen", f"127.0.0.1:{reserve_ports(1, resources)}"],
    ]
    processes = {}
    for name, *arguments in commands:
        command = [*UNSHARE, PROGRAM, name, "--dir", cluster.directory, *arguments]
        log_path = tmp_path / f"{name}.log"
        processes[name] = start_process(command, log_path, resources)
        wait_until(f"{name} logs", log_path.read_text)
    for name, process in reversed(processes.items()):
        assert process.poll() is None, (tmp_path / f"{name}.log").read_text()
        pid = int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text())
        assert is_catching_sigterm(pid), name
        os.kill(pid, signal.SIGTERM)
        assert process.wait(TIMEOUT_SECONDS) == 128 + signal.SIGTERM, name


def forbid_io_uring():
    """Makes `io_uring_setup` fail with EPERM, as Docker's default seccomp profile does."""
    instructions = [(0x20, 0, 0, 0), (0x15, 0, 1, IO_URING_SETUP), (6, 0, 0, 0x50001)]
    instructions.append((6, 0, 0, 0x7FFF0000))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in instructions))
    header = struct.pack("HP", len(instructions), ctypes.addressof(code))
    prctl, word = ctypes.CDLL(None).prctl, ctypes.c_ulong
    assert prctl(38, word(1), word(0), word(0), word(0)) == 0
    assert prctl(22, word(2), ctypes.create_string_buffer(header), word(0), word(0)) == 0


def collect_niceness(pid, name_prefix):
    tasks = Path(f"/proc/{pid}/task").iterdir()
    tasks = [it for it in tasks if (it / "comm").read_text().startswith(name_prefix)]
    return {os.getpriority(os.PRIO_PROCESS, int(it.name)) for it in tasks}


def test_read_threads_have_the_priority_of_blocks_if_a_query_reads_first(
    create_cluster, resources, tmp_path
):
    genesis_path = tmp_path / "genesis.json"
    run_command("generate", "--accounts", 400_000, "--genesis", genesis_path)
    cluster = create_cluster(f"{LAYOUT} --set storage.memory_bytes={224 << 20}", genesis_path)
    command = [PROGRAM, "node", "--dir", cluster.directory, "--name", "state-0-0"]
    replica = start_process(command, tmp_path / "state.log", resources, preexec_fn=forbid_io_uring)
    cluster.start_node("coordinator-0")
    cluster.open_client().get_records([bytes([index]) * 32 for index in range(256)])
    assert collect_niceness(replica.pid, "read-") == collect_niceness(replica.pid, "disk-")
