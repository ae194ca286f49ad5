"""A replica whose disk hangs while it replays fetched blocks is never demoted, and `kiroa status` calls the partition redundant.
The replica lags because it was paused. In the control, its disk hangs after it has caught up. The hang must begin within the replay,
so the script tries up to 15 times."""

import json
import signal
import subprocess
import sys
import time

from ledger_model import BlockSource
from local_cluster import KIROA, Cluster, SetupError, proto, run_scenario, wait_until

REPLICA, SLOW_SYNC_S, MISSED_BLOCK_COUNT, TRIAL_COUNT = "state-0-2", 0.6, 100, 3 if "--control" in sys.argv else 15
MIN_REPLAY_BYTES = 10_000


def check_demotion(is_control):
    source, height = BlockSource(1, 1000, [5]), 0
    with Cluster(replicas=3, has_volatile_disks=True) as cluster:

        def commit_blocks(count):
            nonlocal height
            cluster.commit_blocks([source.get_block(it)[1] for it in range(height + 1, height + count + 1)])
            height += count

        def count_replaced_bytes():
            return sum(it.stat().st_size for it in (cluster.volatile_disks.root / REPLICA).glob("*.undo"))

        def is_voter():
            return 2 in cluster.find_leader()[1].partitions[0].record.set.voters

        for _ in range(TRIAL_COUNT):
            cluster.send_signal(REPLICA, signal.SIGSTOP)
            if not wait_until(lambda: not is_voter(), 20):
                raise SetupError(f"the paused {REPLICA} was not demoted")
            commit_blocks(MISSED_BLOCK_COUNT)
            # A sync takes a random share of this delay, which leaves time to detect the unsynced writes of the replay.
            cluster.volatile_disks.set_delay(REPLICA, SLOW_SYNC_S)
            initial_bytes = count_replaced_bytes()
            cluster.send_signal(REPLICA, signal.SIGCONT)
            time.sleep(8) if is_control else wait_until(lambda: count_replaced_bytes() > initial_bytes + MIN_REPLAY_BYTES, 5, 0.001)
            cluster.volatile_disks.set_delay(REPLICA, 1000)
            deadline = time.monotonic() + 5
            while time.monotonic() < deadline:
                commit_blocks(1)
                time.sleep(0.3)
                deadline += 0.25 * is_voter()
            if is_voter():
                status = json.loads(subprocess.run([KIROA, "status", "--dir", cluster.directory, "--json"], capture_output=True, timeout=60).stdout)
                samples = cluster.get_stub(REPLICA, "diagnostics").GetDiagnostics(proto.GetDiagnosticsRequest(), timeout=5).samples
                print({it.name: it.value for it in samples if it.name in ("catch_up_records", "catch_up_replays", "staged_versions")})
                return True, (
                    f"{REPLICA} is still a voter at committed height {height}: {status['replicas'][2]}, "
                    f"single failures {[it['name'] for it in status['single_points_of_failure']]}"
                )
            cluster.volatile_disks.set_delay(REPLICA, 0)
            wait_until(cluster.is_healthy, 20)
            time.sleep(2)
        return False, f"{REPLICA} was demoted within 5 s in each of {TRIAL_COUNT} trials"


run_scenario(check_demotion)
