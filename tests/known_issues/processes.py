"""Runs a command with all of its child processes under a time limit."""

import ctypes
import os
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from support import PROGRAM, REPOSITORY

CLEANUP_SECONDS = 20
PR_SET_CHILD_SUBREAPER = 36


def list_child_ids() -> set[int]:
    child_ids = set()
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, IndexError):
            if int((path / "stat").read_bytes().rpartition(b")")[2].split()[1]) == os.getpid():
                child_ids.add(int(path.name))
    return child_ids


@contextmanager
def kill_new_descendants() -> Iterator[None]:
    """At its exit, kills every process that was started within it, in any process group."""
    earlier_ids, prctl = list_child_ids(), ctypes.CDLL(None).prctl
    # An orphan then becomes a child of this process.
    assert prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
    try:
        yield
    finally:
        while child_ids := list_child_ids() - earlier_ids:
            for child_id in child_ids:
                os.kill(child_id, signal.SIGKILL)
            for child_id in child_ids:
                os.waitpid(child_id, 0)
        prctl(PR_SET_CHILD_SUBREAPER, 0, 0, 0, 0)


def run_process_group(command: list, timeout_seconds: float, **variables: str) -> tuple[int, str]:
    """Returns the exit status and standard output of `command`, or raises `TimeoutExpired`."""
    environment = os.environ | {"KIROA": str(PROGRAM)} | variables
    with tempfile.TemporaryFile("w+") as output, kill_new_descendants():
        process = subprocess.Popen(
            list(map(str, command)),
            cwd=REPOSITORY,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=output,
            start_new_session=True,
        )
        try:
            process.wait(timeout_seconds)
        finally:
            # SIGINT lets the command stop the nodes that it started in other process groups.
            with suppress(ProcessLookupError, subprocess.TimeoutExpired):
                os.killpg(process.pid, signal.SIGINT)
                process.wait(CLEANUP_SECONDS)
            process.kill()
            process.wait()
        output.seek(0)
        return process.returncode, output.read()


def limit_cores(core_count: int) -> list[str]:
    """Returns the prefix of a command that runs on the first `core_count` cores of this worker."""
    cores = sorted(os.sched_getaffinity(0))[:core_count]
    return ["taskset", "-c", ",".join(map(str, cores))]
