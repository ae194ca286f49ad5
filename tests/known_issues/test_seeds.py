"""Simulator seeds that break the rule `cadence`. A change of the node logic changes their runs."""

import pytest
from support import run_command

SEEDS = [50004920]


@pytest.mark.parametrize("seed", SEEDS)
def test_lasting_faults_delay_no_block_beyond_its_slot(seed):
    run_command("simulate", "--seeds", seed)
