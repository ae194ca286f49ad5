"""A manifest whose run no shard holds must get `run_unavailable`, and another block must be able to take its height.

The trigger is a batch that its shard has summarized for the leader and then evicted, or lost in a restart with `--restart`.
`--control` preloads neither of the manifest's batches.
"""

from local_cluster import *


def submit_block(coordinator, block, timeout):
    """Returns "committed", or the kind of the error."""
    try:
        list(coordinator.SubmitBlocks(iter([proto.SubmitRequest(block=block, acknowledged_height=1)]), timeout=timeout))
        return "committed"
    except grpc.RpcError as error:
        return get_error_kind(error)


def run_scenario(directory):
    genesis, path = directory / "genesis.json", directory / "blocks.bin"
    run_kiroa("generate", "--genesis", genesis, "--blocks", path, "--accounts", 10_000, "--block-count", 6, "--transactions", 2000, "--batches", 2)
    blocks = read_blocks(path)
    with Cluster(directory, genesis, shards=2, settings=["shard.max_preloaded_bytes=1000000"]) as cluster:
        coordinator = cluster.get_coordinator()
        list(coordinator.SubmitBlocks(iter([proto.SubmitRequest(block=proto.Block(encoded=encode_block(*blocks[0])))]), timeout=20))
        _, fee_recipient, batches = blocks[1]
        if not IS_CONTROL:
            for shard, batch in enumerate(batches):
                cluster.get_shard(shard).PreloadBatch(proto.PreloadBatchRequest(batch=batch), timeout=10)
        time.sleep(2)
        if "--restart" in sys.argv:
            cluster.stop_node("shard-0")
            cluster.start_node("shard-0")
            time.sleep(3)
        else:
            for later_batch in [it for block in blocks[2:] for it in block[2]]:
                cluster.get_shard(0).PreloadBatch(proto.PreloadBatchRequest(batch=later_batch), timeout=10)
        runs = [proto.ManifestRun(run_descriptor=describe_batch(it), byte_count=len(it), shard=shard) for shard, it in enumerate(batches)]
        manifest_outcome = submit_block(coordinator, proto.Block(manifest=proto.Manifest(height=2, fee_recipient=fee_recipient, runs=runs)), 20)
        if manifest_outcome != "run_unavailable":
            raise SetupError(f"the manifest got {manifest_outcome}, expected run_unavailable")
        time.sleep(3)
        rival = proto.Block(encoded=encode_block(2, fee_recipient, blocks[2][2]))
        outcomes = []
        while len(outcomes) < 6 and "committed" not in outcomes:
            outcomes.append(submit_block(coordinator, rival, 10))
            time.sleep(1)
    return "committed" not in outcomes, f"the other block at height 2 got {outcomes}"


run_script(run_scenario)
