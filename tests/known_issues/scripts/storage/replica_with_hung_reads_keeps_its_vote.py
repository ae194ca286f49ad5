"""A replica with a hung disk is demoted, and `kiroa status` names each node whose loss would stop commits.
Trigger: the reads of one of three paged replicas hang for 20 s while its writes work, and then another replica is stopped
cleanly unless the status warns of that. In the control its syncs hang too."""

import subprocess
import time
from pathlib import Path

from local_cluster import IS_CONTROL, MIB, require_condition, run_kiroa, run_scenario, wait_until

HUNG_NAME, STOPPED_NAME, HANG_DURATION_S, TIMEOUT_S = "state-0-0", "state-0-1", 20, 20


def run(cluster):
    cluster.generate_blocks(400, 100, 400_000, 30_000)
    cluster.initialize(replica_count=3, settings=[f"storage.memory_bytes={224 * MIB}"])
    library, flag = cluster.root / "hung_reads.so", cluster.root / "hang"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("hung_reads.c"), "-ldl"], check=True)
    environment = {"LD_PRELOAD": str(library), "HANG_FLAG": str(flag), **({"HANG_SYNCS": "1"} if IS_CONTROL else {})}
    for name in cluster.names:
        cluster.start_node(name, environment if name == HUNG_NAME else None)
    run_kiroa("status", "--dir", cluster.directory, "--wait", "60s")
    cluster.start_submit(1, 400, "--interval", "300ms", "--timeout", "10m")
    require_condition(lambda: len(cluster.read_results()) > 10 and cluster.is_voting(HUNG_NAME), 30, "three replicas vote")
    flag.touch()
    time.sleep(HANG_DURATION_S)
    lines = run_kiroa("status", "--dir", cluster.directory, should_check=False).stdout.splitlines()
    standing, warning = (" ".join(next((line for line in lines if line.startswith(start)), "").split()) for start in (HUNG_NAME, "single failures"))
    summary = f"at height {len(cluster.read_results())} the status says '{standing}' and '{warning}'"
    if STOPPED_NAME in warning:
        return False, summary
    wait_status = run_kiroa("cluster", "--dir", cluster.directory, "wait", "--timeout", "5s", should_check=False).returncode
    cluster.stop_node(STOPPED_NAME)
    time.sleep(1)
    height = len(cluster.read_results())
    has_progress = wait_until(lambda: len(cluster.read_results()) > height, TIMEOUT_S)
    return not has_progress, (
        f"{summary}; `cluster wait` exits {wait_status}, and after a clean stop of {STOPPED_NAME} "
        f"{len(cluster.read_results()) - height} blocks commit in {TIMEOUT_S} s"
    )


run_scenario(run)
