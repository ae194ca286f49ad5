"""A temporary Kiroa cluster of separate processes, and the exit statuses of the scripts."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import kiroa

KIROA = os.environ.get("KIROA", "kiroa")
BASE_PORT = int(os.environ.get("KIROA_BASE_PORT", "7400"))
IS_CONTROL = "--control" in sys.argv
CHAIN_ID = 7
ALICE = kiroa.SigningKey(b"\1" * 32)
BOB = kiroa.SigningKey(b"\2" * 32)


def run_kiroa(*arguments, check=True, timeout=120):
    command = [KIROA, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    if check and result.returncode:
        raise RuntimeError(f"{command[1:]} exited with {result.returncode}: {result.stderr}")
    return result


def wait_until(is_satisfied, description, timeout=60):
    deadline = time.monotonic() + timeout
    while not is_satisfied():
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout of {timeout} s while waiting for {description}")
        time.sleep(0.02)


def create_payment_block(height, amount=1):
    """Returns a block in which ALICE pays `amount` to BOB with the nonce `height` - 1."""
    payment = kiroa.sign_payment(
        ALICE, BOB.address, amount, chain_id=CHAIN_ID, nonce=height - 1, fee=1
    )
    return kiroa.Block.from_transactions(height, ALICE.address, [payment])


class Cluster:
    """Starts one process for each node. `settings` are the values of `kiroa init --set`."""

    def __init__(
        self,
        shards=2,
        partitions=1,
        replicas=1,
        coordinators=1,
        settings=(),
        genesis=None,
        node_options=(),
        base_port=BASE_PORT,
    ):
        self.root = Path(tempfile.mkdtemp(prefix="kiroa-"))
        self.directory = self.root / "cluster"
        self.genesis_path = self.root / "genesis.json"
        self.processes, self.node_options = {}, list(node_options)
        self.state_nodes = [f"state-{p}-{r}" for p in range(partitions) for r in range(replicas)]
        self.shards = [f"shard-{index}" for index in range(shards)]
        self.coordinators = [f"coordinator-{index}" for index in range(coordinators)]
        self._genesis = genesis or {
            "chain_id": CHAIN_ID,
            "min_fee": 1,
            "assets": [{"id": 0, "issuer": ALICE.address.hex()}],
            "balances": [{"address": ALICE.address.hex(), "asset": 0, "amount": 10**12}],
        }
        self._init_options = [
            f"--shards={shards}",
            f"--partitions={partitions}",
            f"--replicas={replicas}",
            f"--coordinators={coordinators}",
            f"--base-port={base_port}",
            *(f"--set={setting}" for setting in settings),
        ]

    def __enter__(self):
        try:
            self.genesis_path.write_text(json.dumps(self._genesis))
            run_kiroa(
                "init", "--dir", self.directory, "--genesis", self.genesis_path, *self._init_options
            )
            for name in self.state_nodes + self.shards + self.coordinators:
                self.start_node(name)
            self.wait_until_healthy()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception):
        for process in self.processes.values():
            process.kill()
            process.wait()
        shutil.rmtree(self.root)

    def start_node(self, name):
        command = [KIROA, "node", "--dir", self.directory, "--name", name, *self.node_options]
        with (self.root / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_node(self, name, signal_number=signal.SIGKILL):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def send_signal(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def wait_until_healthy(self):
        """Waits until blocks can be taken, every shard is usable and every replica votes."""
        with kiroa.Client(self.directory) as client:

            def is_healthy():
                status = client.wait_until_ready()
                standings = set(status.replica_standings.values())
                return standings == {"voting"} and len(status.usable_shards) == len(self.shards)

            wait_until(is_healthy, "a healthy cluster")


def run_script(check):
    """Calls `check`, which returns whether the bug shows and a description of the result."""
    try:
        is_bug, description = check()
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    print(("BUG: " if is_bug else "ok: ") + description, flush=True)
    sys.exit(1 if is_bug else 0)
