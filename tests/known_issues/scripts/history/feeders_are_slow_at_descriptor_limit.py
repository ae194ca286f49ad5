"""With a hard limit of 1,024 descriptors, a replay by 40 feeders takes over 70 s instead of 2 s.
The control keeps the inherited descriptor limit.
"""

import os
import resource
import subprocess
import time
from pathlib import Path

import kiroa
from local_cluster import KIROA, Cluster, run_scenario

FEEDER_COUNT = int(os.environ.get("FEEDER_COUNT", "40"))
BLOCK_COUNT = 20 * FEEDER_COUNT


def check_replay(is_control):
    if not is_control:
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    with Cluster() as cluster:
        blocks = cluster.root / "blocks.bin"
        kiroa.write_block_file(
            blocks,
            (
                kiroa.Block.from_transactions(
                    height, bytes(32), [height.to_bytes(4, "big") * 250] * 100
                )
                for height in range(1, BLOCK_COUNT + 1)
            ),
        )
        command = [
            KIROA,
            "replay",
            "--dir",
            cluster.directory,
            "--blocks",
            blocks,
            "--timeout=30s",
            f"--feeder-count={FEEDER_COUNT}",
        ]
        start, max_descriptor_count = time.monotonic(), 0
        processes = [
            subprocess.Popen(
                [*command, f"--feeder-index={index}"],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                text=True,
            )
            for index in range(FEEDER_COUNT)
        ]
        try:
            while any(it.poll() is None for it in processes) and time.monotonic() < start + 70:
                time.sleep(0.2)
                max_descriptor_count = max(
                    max_descriptor_count,
                    len(list(Path(f"/proc/{cluster.processes['coordinator-0'].pid}/fd").iterdir())),
                )
            duration = time.monotonic() - start
        finally:
            for process in processes:
                process.kill()
        errors = [it.communicate()[1][-200:] for it in processes if it.wait()]
        time.sleep(1)
        height = cluster.get_status("coordinator-0", 5).committed.version.height
        return (
            bool(errors),
            f"height {height} of {BLOCK_COUNT} after {duration:.0f} s; {len(errors)} of {FEEDER_COUNT} feeders failed; coordinator descriptors: {max_descriptor_count}; {list(set(errors))[:3]}",
        )


run_scenario(check_replay)
