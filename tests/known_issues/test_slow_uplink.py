"""The issue of a submitter whose link becomes slow after its first block.

The client measures TCP's acknowledgements, which a proxy would send at once. The test therefore
runs this file in its own user and network namespaces, with `unshare`, `nsenter`, `ip` and `tc`.
"""

import os
import re
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from support import PROGRAM, Cluster, run_command, start_process, wait_until

import kiroa
from expectation import check_goal, expect_known_issue
from processes import run_process_group

SLOT_SECONDS = 0.3


def run_shell(command: str) -> str:
    return subprocess.check_output(["sh", "-ec", command], text=True)


def create_client_namespace(directory: Path, resources: ExitStack) -> str:
    """Links a new network namespace to this one, and returns the command prefix that enters it."""
    holder = start_process(["unshare", "-n", "sleep", "1800"], directory / "unshare.log", resources)
    own, other = (Path(f"/proc/{process}/ns/net") for process in ("self", holder.pid))
    wait_until("the namespace exists", lambda: own.readlink() != other.readlink())
    prefix = f"nsenter -t {holder.pid} -n"
    run_shell(f"""ip link set lo up
        ip link add v0 type veth peer name v1 netns {holder.pid}
        ip addr add 10.9.0.1/24 dev v0; ip link set v0 up
        {prefix} ip addr add 10.9.0.2/24 dev v1; {prefix} ip link set v1 up""")
    return prefix


def measure_sent_bytes(directory: Path, resources: ExitStack) -> int:
    """Submits the blocks of `directory`, and returns the bytes that crossed the slow link."""
    prefix = create_client_namespace(directory, resources)
    flags = "--shards 4 --partitions 1 --replicas 1 --coordinators 2 --hosts 10.9.0.1"
    cluster = Cluster(directory / "cluster", directory / "genesis.json", flags, resources)
    cluster.start_all_nodes()
    command = [*prefix.split(), PROGRAM, "submit", "--dir", cluster.directory, "--blocks", "-"]
    first, *others = (block.encode() for block in kiroa.read_block_file(directory / "blocks.bin"))
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as submitter:
        submitter.stdin.write(b"KIROABK1" + first)
        submitter.stdin.flush()
        submitter.stdout.readline()
        run_shell(f"{prefix} tc qdisc add dev v1 root tbf rate 7mbit burst 64k latency 100ms")
        for block in others:
            time.sleep(SLOT_SECONDS)
            submitter.stdin.write(block)
            submitter.stdin.flush()
        output, _ = submitter.communicate()
    assert (submitter.returncode, len(output.splitlines())) == (0, len(others))
    return int(re.search(r"Sent (\d+)", run_shell(f"{prefix} tc -s qdisc show dev v1"))[1])


@expect_known_issue(is_deterministic=False)
def test_submit_sends_each_block_once_over_a_slow_link(tmp_path):
    blocks = tmp_path / "blocks.bin"
    files = ["--genesis", tmp_path / "genesis.json", "--blocks", blocks]
    flags = "--accounts 50000 --block-count 20 --transactions 20000"
    run_command("generate", *files, *flags.split())
    command = ["unshare", "-rn", sys.executable, __file__, tmp_path]
    status, output = run_process_group(command, 900, PYTHONPATH=os.pathsep.join(sys.path))
    assert status == 0
    ratio = int(output) / blocks.stat().st_size
    check_goal(ratio <= 1.1, f"`kiroa submit` sent {ratio:.2f} times the bytes of its blocks")


if __name__ == "__main__":
    with ExitStack() as stack:
        print(measure_sent_bytes(Path(sys.argv[1]), stack))
