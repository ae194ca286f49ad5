"""A replica that was down catches up from a peer and votes, without an operator.
Trigger: it misses a block of a custom runtime that writes 3 million values of 64 bytes. The control writes 2.2 million."""

import time

import kiroa
from custom_runtime import create_block, start_cluster
from local_cluster import IS_CONTROL, run_script

TIMEOUT_SECONDS = 62


def check():
    # The setting only spares a slow machine the retries of block 2.
    settings = ["coordinator.min_attempt_timeout=60s"]
    with (
        start_cluster(shards=4, partitions=1, replicas=3, settings=settings) as cluster,
        kiroa.Client(cluster.directory, timeout=120) as client,
    ):
        client.submit_block(create_block(1, 1, key_count=1))
        cluster.stop_node("state-0-2")
        try:
            client.submit_block(create_block(2, 22_000 if IS_CONTROL else 30_000, key_count=100))
        except kiroa.ApiError as error:
            return False, f"the block was refused: {error}"
        cluster.start_node("state-0-2")
        start, height = time.monotonic(), 2
        while time.monotonic() < start + TIMEOUT_SECONDS:
            time.sleep(0.3)
            height += 1
            client.submit_block(create_block(height, 1, key_count=1))
            standing = client.get_status().replica_standings["state-0-2"]
            if standing == "voting":
                return False, f"the replica votes after {time.monotonic() - start:.0f} s"
        print(*(cluster.root / "state-0-2.log").read_text().splitlines()[-5:], sep="\n")
        return (
            True,
            f"the replica is {standing} after {TIMEOUT_SECONDS} s and {height - 2} more blocks",
        )


run_script(check)
