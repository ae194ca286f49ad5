"""The feed gives every committed block, and a message limit of 128 MiB suffices (docs/feed.md).
Trigger: a block of a custom runtime writes 1.5 million values of 64 bytes to one partition. The control writes 1.2 million."""

import kiroa
from custom_runtime import create_block, start_cluster
from local_cluster import IS_CONTROL, run_script


def check():
    transaction_count = 12_000 if IS_CONTROL else 15_000
    with start_cluster(shards=2, settings=["storage.is_feed_enabled=true"]) as cluster:
        with kiroa.Client(cluster.directory, timeout=90) as client:
            try:
                client.submit_block(create_block(1, transaction_count, key_count=100))
            except kiroa.ApiError as error:
                return False, f"the block was refused: {error}"
        with kiroa.Client(cluster.directory, timeout=20) as client:
            try:
                record_count = len(next(client.stream_changes(1)).records)
            except kiroa.KiroaError as error:
                return True, f"block 1 is committed, but the feed fails: {error}"
        return record_count != transaction_count * 100, f"the feed gave {record_count} records"


run_script(check)
