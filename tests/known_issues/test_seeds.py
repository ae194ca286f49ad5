"""Simulator seeds that break a rule. A change of the node logic changes their runs."""

import pytest
from support import run_command


@pytest.mark.parametrize("seed", [51009145, 51022361, 52000717, 52009250, 52012526])
def test_seed_breaks_no_rule(seed):
    run_command("simulate", "--seeds", seed)
