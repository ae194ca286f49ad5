"""Pauses single job threads of the cluster's nodes at random functions, with hardware breakpoints."""

import collections
import math
import os
import re
import subprocess
import time
from pathlib import Path

from local_cluster import KIROA

JOB_THREAD_PREFIXES = "critical,rayon,bulk,disk,log-,background,query,io,tokio,api,upload"
SYMBOL_PATTERNS = {
    "state": r"<?kiroa_(trie|storage)|kiroa_state_service.*(::run$|resolve_output|append_to|Loader|closure)",
    "shard": r"<?kiroa_shard::(execution|verification|preparation|intake)|<?kiroa_node::api::shard",
    "coordinator": r"<?kiroa_planner|<?kiroa_node::api|<?kiroa_coordinator::requests::records",
}


class ThreadPausers:
    def __init__(self, load):
        self.load, self.cluster, self.program = load, load.cluster, load.cluster.root / "pause_threads"
        subprocess.run(["cc", "-O1", "-o", self.program, Path(__file__).with_name("pause_threads.c")], check=True)
        output = subprocess.run(["nm", "-C", KIROA], capture_output=True, text=True, check=True).stdout
        self.symbols = {int(offset, 16): name for offset, name in re.findall(r"(?m)^(\w+) [tT] (.*)$", output) if "fmt" not in name}
        self.offsets = {role: [offset for offset, name in self.symbols.items() if re.match(pattern, name)] for role, pattern in SYMBOL_PATTERNS.items()}
        self.attempt_counts, self.hit_counts = collections.Counter(), collections.Counter()
        for _ in range(load.options.thread_pausers):
            load.start_worker(self.pause_thread)

    def pause_thread(self, rng):
        role = rng.choice(["state"] * 5 + ["shard"] * 3 + ["coordinator"])
        name = rng.choice([it for it in self.cluster.names if it.startswith(role)] or [None])
        process = self.cluster.processes.get(name)
        try:
            mappings = Path(f"/proc/{process.pid}/maps").read_text().splitlines()
            base_address = int(next(line for line in mappings if line.endswith(os.path.realpath(KIROA))).split("-")[0], 16)
        except (AttributeError, OSError, StopIteration):
            return time.sleep(0.05)
        weights = [2 if self.hit_counts[offset] else (self.attempt_counts[offset] + 1) ** -2 for offset in self.offsets[role]]
        [offset] = rng.choices(self.offsets[role], weights)
        pause_ms = int(math.exp(rng.uniform(math.log(50), math.log(2500))))
        self.attempt_counts[offset] += 1
        arguments, start = [process.pid, JOB_THREAD_PREFIXES, base_address + offset, rng.choice([0, 0, 1, 3]), 250, pause_ms], time.monotonic()
        if subprocess.run([self.program, *map(str, arguments)], capture_output=True).returncode == 0:
            self.hit_counts[offset] += 1
            self.load.record_event("fault", kind="thread pause", nodes=[name], start=start, end=time.monotonic(), description=self.symbols[offset])
