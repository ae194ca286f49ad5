"""Runs a command with all of its child processes under a time limit."""

import os
import signal
import subprocess
import tempfile
from contextlib import suppress

from support import PROGRAM, REPOSITORY

CLEANUP_SECONDS = 20


def run_process_group(command: list, timeout_seconds: float, **variables: str) -> tuple[int, str]:
    """Returns the exit status and standard output of `command`, or raises `TimeoutExpired`."""
    environment = os.environ | {"KIROA": str(PROGRAM)} | variables
    with tempfile.TemporaryFile("w+") as output:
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
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        output.seek(0)
        return process.returncode, output.read()


def limit_cores(core_count: int) -> list[str]:
    """Returns the prefix of a command that runs on the first `core_count` cores of this worker."""
    cores = sorted(os.sched_getaffinity(0))[:core_count]
    return ["taskset", "-c", ",".join(map(str, cores))]
