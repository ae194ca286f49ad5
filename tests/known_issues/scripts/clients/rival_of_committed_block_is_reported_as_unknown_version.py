"""docs/integration.md "Speculation": a proposal whose rival is final gets `conflicting_block` or `abandoned`, and
`unknown_version` means that its parent must be speculated first. Trigger: the rival has committed and the proposal
names its committed parent. The control names no parent."""

import kiroa
from local_cluster import *


def run_scenario():
    hosts = ",".join(get_host(index) for index in (1, 2, 3))
    with Cluster(["--hosts", hosts, "--shards", 1, "--partitions", 1], block_count=2) as cluster:
        cluster.start_nodes()
        blocks = list(kiroa.read_block_file(cluster.root / "blocks.bin"))
        with kiroa.Client(cluster.client) as client:
            parent, _ = (result.header for result in client.submit_blocks(blocks))
            proposal, kinds = kiroa.Block(2, bytes([7]) * 32, blocks[1].batches), []
            while len(kinds) < 5 and set(kinds) <= {"unknown_version"}:
                try:
                    client.speculate_block(proposal, None if IS_CONTROL else parent)
                    return True, "the rival of a committed block executed"
                except kiroa.ApiError as error:
                    kinds.append(error.kind)
                    message = error.message
                # The documented action for `unknown_version`.
                client.speculate_block(blocks[0])
        return kinds[-1] not in ("conflicting_block", "abandoned"), f"{len(kinds)} attempts, the last with {kinds[-1]}: {message}"


run_script(run_scenario)
