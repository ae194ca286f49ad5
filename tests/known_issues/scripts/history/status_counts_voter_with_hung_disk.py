"""The syncs of two of five replicas hang. One must stay in the voter set, and `kiroa status` counts it, so it names no replica as a single
point of failure. A clean stop of a healthy replica then stops commits. The control kills the two replicas instead, and the status names the three others.

With `--majority`, the syncs of two of three replicas of an idle cluster hang, and `kiroa status` exits 0 although no block can commit."""

import json
import signal
import subprocess
import sys
import time

from ledger_model import BlockSource
from local_cluster import KIROA, Cluster, proto, run_scenario


def check_status(is_control):
    source, is_majority = BlockSource(1, 1000, [5]), "--majority" in sys.argv
    with Cluster(replicas=3 if is_majority else 5, has_volatile_disks=True) as cluster:
        cluster.commit_blocks([source.get_block(1)[1]])
        for name in cluster.replicas[-2:]:
            cluster.stop_node(name) if is_control else cluster.volatile_disks.set_delay(name, 1000)
        time.sleep(8)
        if not is_majority:
            cluster.commit_blocks([source.get_block(2)[1]])
        output = subprocess.run([KIROA, "status", "--dir", cluster.directory, "--json"], capture_output=True, text=True, timeout=60)
        status = json.loads(output.stdout)
        names = [it["name"] for it in status["single_points_of_failure"] if it["name"].startswith("state")]
        if not is_majority:
            cluster.stop_node("state-0-0", signal.SIGTERM)
        results, error = cluster.submit_contents([proto.Block(encoded=source.get_block(status["committed_height"] + 1)[1].encode())], "coordinator-0")
        is_violated = not results and (output.returncode == 0 if is_majority else "state-0-0" not in names)
        return is_violated, (
            f"status exits {output.returncode} with standings {[it['standing'] for it in status['replicas']]} and single failures {names}; "
            + "after a clean stop of state-0-0 " * (not is_majority)
            + f"the next block gets {error['message'] if error else 'a result'}"
        )


run_scenario(check_status)
