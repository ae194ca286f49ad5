"""A state node may exceed `storage.memory_bytes` only by the 600 bytes for each change of one block that docs/operations.md states.
Trigger: a sole replica with a limit of 224 MiB gets one block of 1.5 million new keys. The control's block has 20,000."""

from local_cluster import IS_CONTROL, MIB, create_addresses, create_payment_chain, run_scenario

LIMIT_MIB, KEY_COUNT = 224, 20_000 if IS_CONTROL else 1_500_000


def run_large_block(cluster):
    create_payment_chain(cluster, [create_addresses(KEY_COUNT, 1)])
    cluster.initialize(settings=[f"storage.memory_bytes={LIMIT_MIB * MIB}"])
    cluster.start_all()
    cluster.submit_blocks(1, 1, "--timeout", "180s")
    peak_mib = cluster.get_memory_mib("state-0-0")
    return peak_mib > LIMIT_MIB + 600 * KEY_COUNT / MIB, f"state-0-0 peaked at {peak_mib} MiB with a limit of {LIMIT_MIB}, for one block"


run_scenario(run_large_block)
