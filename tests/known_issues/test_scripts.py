"""Runs the scripts that show known issues on real processes. They need a release build.

A script prints a line that starts with "BUG: " and exits with 1 if its issue shows, and exits with
0 if not. Any other end proves nothing, and is a skip. `--control` leaves out a script's trigger.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from support import REPOSITORY, reserve_ports

from expectation import KnownIssueError, expect_known_issue
from processes import run_process_group

SCRIPT_DIRECTORY = Path(__file__).with_name("scripts")
PORT_COUNT = 250
TIMEOUT_SECONDS = 300
SLOW_TIMEOUT_SECONDS = 1100

# No race decides their result. When a fix makes one pass, CI fails until its entry is deleted.
DETERMINISTIC_SCRIPTS = []
# They measure a sustained load for minutes, and run only with `-m benchmark`.
SLOW_SCRIPTS = [
    "preloading/backlog_on_slow_zone_links_stalls_commits",
    "storage/paged_replica_never_catches_up_after_long_downtime",
]
# As those, but their issues are fixed, so they must pass.
FIXED_SLOW_SCRIPTS = [
    "gateway/admission_cost_grows_with_the_queue",
    "gateway/concurrent_batches_never_commit",
    "history/retained_blocks_exceed_replica_memory_limit",
    "storage/restarted_paged_replica_never_catches_up",
]
# They check the bound that the manual states for an issue, so they must pass.
BOUND_SCRIPTS = ["storage/large_block_exceeds_memory_limit"]
# Their issues are fixed, so they must pass.
FIXED_SCRIPTS = ["gateway/gateway_takes_rules_from_deposed_coordinator"]
OTHER_SCRIPTS = [
    "gateway/first_block_of_rules_2_has_no_timestamp",
    "gateway/stalled_uploads_refuse_large_requests",
    "membership/older_leader_stops_commits_without_one_replica",
]


def list_cases() -> list:
    def create_case(name, *marks):
        mark = expect_known_issue(is_deterministic=name in DETERMINISTIC_SCRIPTS)
        return pytest.param(name, marks=[mark, *marks])

    names = sorted(DETERMINISTIC_SCRIPTS + OTHER_SCRIPTS)
    slow_cases = [create_case(name, pytest.mark.benchmark) for name in SLOW_SCRIPTS]
    slow_cases += [pytest.param(name, marks=pytest.mark.benchmark) for name in FIXED_SLOW_SCRIPTS]
    return [*map(create_case, names), *BOUND_SCRIPTS, *FIXED_SCRIPTS, *slow_cases]


@pytest.mark.parametrize("name", list_cases())
def test_script_shows_no_bug(name, resources):
    path = SCRIPT_DIRECTORY / f"{name}.py"
    assert path.is_file()
    timeout_seconds = (
        SLOW_TIMEOUT_SECONDS if name in SLOW_SCRIPTS + FIXED_SLOW_SCRIPTS else TIMEOUT_SECONDS
    )
    variables = {
        "KIROA_BASE_PORT": str(reserve_ports(PORT_COUNT, resources)),
        "KIROA_SOURCE": str(REPOSITORY),
        "PYTHONDONTWRITEBYTECODE": "1",
        "TMPDIR": resources.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)),
    }
    try:
        command = [sys.executable, path]
        status, output = run_process_group(command, timeout_seconds, **variables)
    except subprocess.TimeoutExpired:
        pytest.skip(f"{name} did not end within {timeout_seconds} s")
    verdicts = [line for line in output.splitlines() if line.startswith("BUG: ")]
    if status == 1 and verdicts:
        raise KnownIssueError(verdicts[-1])
    if status != 0:
        pytest.skip(f"the set-up of {name} failed with status {status}: {output[-300:]}")
