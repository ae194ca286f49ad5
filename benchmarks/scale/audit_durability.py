"""Checks that a cluster whose hosts lose power keeps every acknowledged block.

A block that is executed again gives the same result, so resubmission could hide a loss. The blocks
are therefore submitted in episodes, which end after --episode-blocks or at an outage. Between two
episodes no client runs, and the cluster must report at least the last acknowledged height, with the
reference's root. Keep an outage longer than SUBMIT_TIMEOUT, so that it ends the episode.
"""

import argparse
import json
import mmap
import struct
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

BLOCK_FILE_MAGIC = b"KIROABK1"
# The height, the fee recipient and the batch count.
BLOCK_PREFIX = struct.Struct("<Q32sI")
BATCH_LENGTH = struct.Struct("<I")
SUBMIT_TIMEOUT = "1500ms"
RESULT_FIELDS = ["block_hash", "state_root", "receipts_root"]


def list_block_ends(content: mmap.mmap) -> list[int]:
    """Returns the offset at which each height ends in a block file that starts at height 1."""
    ends = [len(BLOCK_FILE_MAGIC)]
    while (offset := ends[-1]) < len(content):
        _, _, batch_count = BLOCK_PREFIX.unpack_from(content, offset)
        offset += BLOCK_PREFIX.size
        for _ in range(batch_count):
            offset += BATCH_LENGTH.size + BATCH_LENGTH.unpack_from(content, offset)[0]
        ends.append(offset)
    return ends


def get_status(kiroa: str, directory: str) -> Any:
    command = [kiroa, "status", "--dir", directory, "--json", "--wait", "120s"]
    return json.loads(subprocess.check_output(command))


def submit_blocks(kiroa: str, directory: str, blocks: bytes, interval: str) -> list[Any]:
    """Returns the acknowledged results. They end early at an outage."""
    command = [kiroa, "submit", "--dir", directory, "--blocks", "-", "--json"]
    command += ["--interval", interval, "--timeout", SUBMIT_TIMEOUT]
    process = subprocess.run(
        command, input=BLOCK_FILE_MAGIC + blocks, stdout=subprocess.PIPE, check=False
    )
    return [json.loads(line) for line in process.stdout.splitlines()]


def check_result(actual: Any, expected: dict[int, Any]) -> None:
    height = actual["height"]
    for field in RESULT_FIELDS:
        if height and actual[field] != expected[height][field]:
            sys.exit(f"height {height} has {field} {actual[field]}, not {expected[height][field]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kiroa", default="target/release/kiroa")
    parser.add_argument("--dir", required=True, help="the client bundle")
    parser.add_argument("--blocks", type=Path, required=True, help="starts at height 1")
    parser.add_argument("--expected", type=Path, required=True, help="from `kiroa reference`")
    parser.add_argument("--duration", type=float, required=True, help="in seconds")
    parser.add_argument("--episode-blocks", type=int, default=30)
    parser.add_argument("--interval", default="300ms", help="between two blocks")
    arguments = parser.parse_args()
    lines = map(json.loads, arguments.expected.read_text().splitlines())
    expected = {line["height"]: line for line in lines}
    with arguments.blocks.open("rb") as file:
        content = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    ends = list_block_ends(content)
    deadline = time.monotonic() + arguments.duration
    acknowledged_height = acknowledged_count = audit_count = outage_count = 0
    while True:
        status = get_status(arguments.kiroa, arguments.dir)
        height = status["committed_height"]
        print(
            f"{time.time():.1f} committed {height}, acknowledged {acknowledged_height}", flush=True
        )
        if height < acknowledged_height:
            sys.exit(f"height {acknowledged_height} was acknowledged, but {height} is committed")
        check_result({**status, "height": height}, expected)
        audit_count += 1
        last_height = min(height + arguments.episode_blocks, len(ends) - 1)
        if time.monotonic() > deadline or height == last_height:
            break
        blocks = content[ends[height] : ends[last_height]]
        results = submit_blocks(arguments.kiroa, arguments.dir, blocks, arguments.interval)
        for result in results:
            check_result(result, expected)
            acknowledged_height = result["height"]
        acknowledged_count += len(results)
        outage_count += acknowledged_height < last_height
    print(f"{acknowledged_count} acknowledged blocks, {audit_count} audits, {outage_count} outages")


if __name__ == "__main__":
    main()
