"""python/README.md: `get_records` without `height` starts again if its version expires between two requests.
Trigger: one of three replicas is down while a backlog of 150 blocks commits during the call. The control keeps it up."""

import threading

import kiroa
from local_cluster import *

KEY_COUNT, BACKLOG_BLOCK_COUNT, TIMEOUT_SECONDS = 300_000, 150, 60


def run_scenario():
    hosts = ",".join(get_host(index) for index in (1, 2, 3))
    with Cluster(["--hosts", hosts, "--shards", 1, "--partitions", 1], block_count=200, transaction_count=5) as cluster:
        cluster.start_nodes()
        cluster.commit_blocks(1, 5)
        cluster.complete_change()
        if not IS_CONTROL:
            cluster.stop_nodes(["state-0-2"], signal.SIGTERM)
        cluster.commit_blocks(6, 10)
        keys, finished_at = [os.urandom(32) for _ in range(KEY_COUNT)], []

        def commit_backlog():
            cluster.commit_blocks(11, 10 + BACKLOG_BLOCK_COUNT)
            finished_at.append(time.monotonic())

        with kiroa.Client(cluster.client, timeout=TIMEOUT_SECONDS) as client:
            client.get_status()
            backlog, started_at = threading.Timer(0.5, commit_backlog), time.monotonic()
            backlog.start()
            try:
                height, error = client.get_records(keys).header.height, None
            except kiroa.KiroaError as cause:
                height, error = None, cause
            duration = time.monotonic() - started_at
            backlog.join()
            if not finished_at or height == 10:
                raise SetupError("the backlog did not commit during the call")
            if error is None:
                return False, f"the call started again and returned height {height} after {duration:.1f} s"
            started_at = time.monotonic()
            height = client.get_records(keys).header.height
            return True, (
                f"the call failed after {duration:.1f} s with {type(error).__name__}: {error}; "
                f"the same call then returned height {height} in {time.monotonic() - started_at:.1f} s"
            )


run_script(run_scenario)
