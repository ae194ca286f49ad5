"""`kiroa submit` sends no more bytes on a slow link than whole blocks need. Trigger: the
client's link becomes slow after the first block, and needs several seconds for each further one.
 The control adds `--through-coordinator`.
It runs in its own user and network namespaces, and needs `unshare`, `nsenter`, `ip` and `tc`.
RATE, TRANSACTIONS, BLOCKS and TIMEOUT override the defaults."""

import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import kiroa
from local_cluster import IS_CONTROL, KIROA, Cluster, run_kiroa, run_script

RATE = os.environ.get("RATE", "7mbit")
TRANSACTION_COUNT = os.environ.get("TRANSACTIONS", "20000")
BLOCK_COUNT = int(os.environ.get("BLOCKS", "20"))
TIMEOUT = os.environ.get("TIMEOUT", "60s")


def run_shell(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def submit_blocks(namespace_pid, directory):
    enter = f"nsenter -t {namespace_pid} -n"
    run_shell(f"""set -e; ip link set lo up
        ip link add v0 type veth peer name v1 netns {namespace_pid}
        ip addr add 10.9.0.1/24 dev v0; ip link set v0 up
        {enter} ip addr add 10.9.0.2/24 dev v1; {enter} ip link set v1 up""")
    genesis, blocks = f"{directory}/genesis.json", f"{directory}/blocks.bin"
    run_kiroa(
        "generate",
        "--genesis",
        genesis,
        "--blocks",
        blocks,
        "--accounts",
        50_000,
        "--block-count",
        BLOCK_COUNT,
        "--transactions",
        TRANSACTION_COUNT,
        timeout=600,
    )
    with Path(genesis).open() as file:
        cluster = Cluster(shards=4, coordinators=2, genesis=json.load(file))
    cluster._init_options.append("--hosts=10.9.0.1")
    with cluster:
        command = [
            *enter.split(),
            KIROA,
            "submit",
            "--dir",
            cluster.directory,
            "--blocks",
            "-",
            "--timeout",
            TIMEOUT,
            *["--through-coordinator"] * IS_CONTROL,
        ]
        with tempfile.TemporaryFile("w+") as log:
            process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True
            )
            first, *others = (block.encode() for block in kiroa.read_block_file(blocks))
            process.stdin.buffer.write(b"KIROABK1" + first)
            process.stdin.flush()
            first_line = process.stdout.readline()
            run_shell(f"{enter} tc qdisc add dev v1 root tbf rate {RATE} burst 64k latency 100ms")
            start = time.monotonic()
            with contextlib.suppress(BrokenPipeError), process.stdin:
                for block in others:
                    time.sleep(0.3)
                    process.stdin.buffer.write(block)
                    process.stdin.flush()
            output = first_line + process.stdout.read()
            log.seek(0)
            result = subprocess.CompletedProcess(command, process.wait(), output, log.read())
        seconds = time.monotonic() - start
        sent_bytes = int(re.search(r"Sent (\d+)", run_shell(f"{enter} tc -s qdisc show dev v1"))[1])
        status = run_kiroa("status", "--dir", cluster.directory, "--json", check=False).stdout
    if os.environ.get("VERBOSE"):
        print(result.stdout, result.stderr)
    is_repeated = sent_bytes > 1.1 * Path(blocks).stat().st_size
    return result.returncode != 0 or is_repeated, (
        f"at {RATE}, submit exited with {result.returncode} after {seconds:.0f} s and "
        f"{len(result.stdout.splitlines())} of {BLOCK_COUNT} blocks; it sent {sent_bytes >> 20} MiB of a "
        f"{Path(blocks).stat().st_size >> 20} MiB file; problem {json.loads(status)['problem']}; "
        f"{result.stderr.splitlines()[-1:] if result.returncode else ''}"
    )


def check():
    namespace = subprocess.Popen(["unshare", "-n", "sleep", "1800"])
    try:
        time.sleep(0.3)
        with tempfile.TemporaryDirectory() as directory:
            return submit_blocks(namespace.pid, directory)
    finally:
        namespace.kill()


if "KIROA_IN_NAMESPACE" not in os.environ:
    os.environ["KIROA_IN_NAMESPACE"] = "1"
    if subprocess.run(["unshare", "-rn", "true"]).returncode:
        sys.exit(2)
    os.execvp("unshare", ["unshare", "-rn", sys.executable, *sys.argv])
run_script(check)
