"""The issues that a script in `scripts/` shows.

A script exits with 1 if its issue shows, 0 if it does not, and 2 if its set-up failed. With
`--control` it leaves out the trigger.
"""

import sys
from pathlib import Path

import pytest

from expectation import check_goal, expect_known_issue
from processes import run_process_group

SCRIPT_DIRECTORY = Path(__file__).with_name("scripts")
COMMANDS = [
    "history/clean_stop_without_coordinator_needs_operator.py",
    "storage/missing_spare_segment_stops_replica.py",
]


@pytest.mark.parametrize("command", COMMANDS)
@expect_known_issue(is_deterministic=False)
def test_script_shows_no_issue(command):
    path, *arguments = command.split()
    command_line = [sys.executable, SCRIPT_DIRECTORY / path, *arguments]
    status, output = run_process_group(command_line, 900)
    assert status in (0, 1), f"the set-up failed: {output}"
    check_goal(status == 0, output)
