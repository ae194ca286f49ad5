"""Records what this machine does until SIGTERM, from the kernel's context switches.

The output has a line for each millisecond in which the machine was not idle: the Unix time in ms,
and the microseconds that it spent in each of ACTIVITIES. The machine has the first activity that
any of its threads has. Time that the hypervisor steals from a running thread counts as that
thread's.
"""

import argparse
import lzma
import re
import signal
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterable
from functools import cache
from pathlib import Path

ACTIVITIES = ["computing", "sending", "disk"]
COMPUTING, SENDING, DISK = range(len(ACTIVITIES))
# By thread name. Any other thread serves sockets: the I/O threads, the kernel's and a tunnel's.
THREAD_PATTERNS = {
    None: "swapper|perf|python",
    COMPUTING: "critical|rayon|section|bulk|background|query-job|disk-",
    DISK: "log-|read-|jbd2",
}
SWITCH = re.compile(r"\[(\d+)\] +(\d+)\.(\d{6}):.*prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\w+)")
# A thread that reads segments waits for the disk in this system call.
RING_CALL = re.compile(r"(\d+)\.(\d{6}): +syscalls:sys_(enter|exit)_io_uring_enter")
EVENTS = "sched:sched_switch,syscalls:sys_enter_io_uring_enter,syscalls:sys_exit_io_uring_enter"


@cache
def classify_thread(name: str) -> int | None:
    matches = (activity for activity, it in THREAD_PATTERNS.items() if re.match(it, name))
    return next(matches, SENDING)


def list_changes(lines: Iterable[str]) -> list[tuple[int, int, int]]:
    """Returns (Unix µs, activity, change of its thread count) for the `lines` of `perf script`.

    A core's time belongs to the thread that leaves it, because some switches are not reported.
    """
    changes, boot_time_us = [], (time.time_ns() - time.monotonic_ns()) // 1000
    switch_times_us: dict[str, int] = {}
    sync_times_us: dict[str, int] = {}
    for line in lines:
        if not (match := SWITCH.search(line)):
            if call := RING_CALL.search(line):
                time_us = boot_time_us + int(call[1] + call[2])
                changes.append((time_us, DISK, 1 if call[3] == "enter" else -1))
            continue
        core, seconds, fraction, name, thread, state = match.groups()
        end_us, activity = boot_time_us + int(seconds + fraction), classify_thread(name)
        start_us = sync_times_us.pop(thread, switch_times_us.get(core, end_us))
        switch_times_us[core] = end_us
        if activity is not None:
            changes += [(start_us, activity, 1), (end_us, activity, -1)]
        if activity == DISK and state == "D":
            sync_times_us[thread] = end_us
    return sorted(changes)


def sum_activities(changes: list[tuple[int, int, int]]) -> dict[int, list[int]]:
    """Returns the microseconds of each of ACTIVITIES by Unix millisecond."""
    rows: dict[int, list[int]] = defaultdict(lambda: [0] * len(ACTIVITIES))
    thread_counts, time_us = [0] * len(ACTIVITIES), 0
    for end_us, changed_activity, change in changes:
        activity = next((index for index, count in enumerate(thread_counts) if count > 0), None)
        while activity is not None and time_us < end_us:
            duration_us = min(end_us - time_us, 1000 - time_us % 1000)
            rows[time_us // 1000][activity] += duration_us
            time_us += duration_us
        time_us = end_us
        thread_counts[changed_activity] += change
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="the xz-compressed CSV file to write")
    output = parser.parse_args().output
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        trace = f"{directory}/perf.data"
        flags = f"-q -a -B -N -k CLOCK_MONOTONIC --no-bpf-event -e {EVENTS} -o"
        recorder = subprocess.Popen(["perf", "record", *flags.split(), trace])
        signal.signal(signal.SIGTERM, lambda *_: recorder.send_signal(signal.SIGINT))
        recorder.wait()
        command = ["perf", "script", "-F", "trace:cpu,time,event,trace", "-i", trace]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as reader:
            rows = sum_activities(list_changes(reader.stdout or []))
    with lzma.open(output, "wt", preset=1) as file:
        file.writelines(f"{time_ms},{','.join(map(str, row))}\n" for time_ms, row in rows.items())


if __name__ == "__main__":
    main()
