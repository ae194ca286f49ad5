"""docs/integration.md, Your own runtime: a runtime that follows the contract gets its blocks committed.
Trigger: a block of 480 KB whose only slice writes 3 million values of 64 bytes to one partition. The control writes 2.5 million."""

import kiroa
from custom_runtime import create_block, start_cluster
from local_cluster import IS_CONTROL, run_script

TIMEOUT_SECONDS = 75


def check():
    block = create_block(1, 25_000 if IS_CONTROL else 30_000, key_count=100)
    with (
        start_cluster(shards=1, partitions=1) as cluster,
        kiroa.Client(cluster.directory, timeout=TIMEOUT_SECONDS) as client,
    ):
        try:
            client.submit_block(block)
        except kiroa.ClusterTimeoutError as error:
            retry_count = (
                (cluster.root / "coordinator-0.log").read_text().count("makes no progress")
            )
            return True, f"neither committed nor refused after {retry_count} attempts: {error}"
        except kiroa.ApiError as error:
            return False, f"the block was refused: {error}"
        return False, "the block committed"


run_script(check)
