"""The empty blocks that `storage.retained_duration` keeps must not take a replica above
`storage.memory_bytes`. The control has the default retention. Each takes about 10 minutes and up to 1.5 GB of disk."""

import struct
import subprocess
import time
from pathlib import Path

from cluster_fixture import KIROA, Cluster, SetupError, run_scenario

LIMIT_MIB, BLOCK_COUNT = 224, 1_200_000


def check_memory(is_control):
    flags = [f"--set=storage.memory_bytes={LIMIT_MIB << 20}"] + ["--set=storage.retained_duration=7days"] * (not is_control)
    with Cluster("--shards=1", "--partitions=1", "--replicas=1", "--coordinators=1", *flags) as cluster:
        path, sizes_mib = cluster.root / "blocks.bin", []
        path.write_bytes(b"KIROABK1" + b"".join(struct.pack("<Q", height) + bytes(36) for height in range(1, BLOCK_COUNT + 1)))
        submitter = cluster.processes["submit"] = subprocess.Popen([KIROA, "submit", "--dir", cluster.directory, "--blocks", path], stdout=subprocess.DEVNULL)
        while submitter.poll() is None and not (len(sizes_mib) > 5 and min(sizes_mib[-5:]) > LIMIT_MIB):
            time.sleep(2)
            sizes_mib.append(int(Path(f"/proc/{cluster.processes['state-0-0'].pid}/statm").read_text().split()[1]) // 256)
        if submitter.poll():
            raise SetupError(f"kiroa submit exited with status {submitter.returncode}")
        return (
            min(sizes_mib[-5:]) > LIMIT_MIB,
            f"at height {cluster.client.get_status().committed.height} the replica has {sizes_mib[-1]} MiB of {LIMIT_MIB}; its peak was {max(sizes_mib)}",
        )


run_scenario(check_memory)
