"""Without io_uring, the 64 read threads get the niceness of the first thread that needs them.

A seccomp filter makes io_uring_setup fail, as Docker's default profile does. If a query reads a paged key
before the first block, every later block waits for threads at nice 19. With --control, a block is first.
"""

import ctypes
import os
import struct
from pathlib import Path

from local_cluster import IS_CONTROL, KIROA, SetupError, run_kiroa, run_script

ACCOUNT_COUNT = 400_000
IO_URING_SETUP = 425


def forbid_io_uring():
    # Load the number of the system call; return EPERM for io_uring_setup, and allow any other.
    instructions = [(0x20, 0, 0, 0), (0x15, 0, 1, IO_URING_SETUP), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in instructions))
    program = ctypes.create_string_buffer(struct.pack("HP", len(instructions), ctypes.addressof(code)))
    prctl, word = ctypes.CDLL(None).prctl, ctypes.c_ulong
    if prctl(38, word(1), word(0), word(0), word(0)) or prctl(22, word(2), program, word(0), word(0)):
        raise OSError("cannot install the seccomp filter")


def read_niceness(pid, name_prefix):
    tasks = [task for task in Path(f"/proc/{pid}/task").iterdir() if (task / "comm").read_text().startswith(name_prefix)]
    return {os.getpriority(os.PRIO_PROCESS, int(task.name)) for task in tasks}


def run_case(fixture):
    blocks = fixture.directory / "blocks.bin"
    fixture.create_cluster(ACCOUNT_COUNT, "--set", f"storage.memory_bytes={224 << 20}")
    run_kiroa(
        "generate",
        "--blocks",
        blocks,
        "--accounts",
        ACCOUNT_COUNT,
        "--signers",
        1000,
        "--block-count",
        1,
        "--transactions",
        1000,
    )
    for name in ("coordinator-0", "shard-0", "state-0-0"):
        command = [KIROA, "node", "--dir", fixture.cluster, "--name", name]
        replica = fixture.start_process(name, command, preexec_fn=forbid_io_uring)
    fixture.wait_for_cluster()
    if not IS_CONTROL:
        run_kiroa("get", "--dir", fixture.cluster, "nonce", "aa" * 32)
    run_kiroa("submit", "--dir", fixture.cluster, "--blocks", blocks)
    read_values, disk_values = (read_niceness(replica.pid, prefix) for prefix in ("read-", "disk-"))
    if not read_values:
        raise SetupError("the node has no read threads")
    return max(read_values) > max(disk_values), f"the read threads have niceness {read_values}, and the threads of blocks {disk_values}"


run_script(run_case)
