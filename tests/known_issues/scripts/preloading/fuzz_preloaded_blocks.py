"""Submits and speculates randomly partitioned, preloaded blocks, and compares each result with `kiroa reference`.

Blocks have repeated, empty and malformed batches, and fee recipients that their transactions access. `--faults shard,state`
kills and pauses the nodes with those name prefixes. `--operation split` splits the partitions twice, and `--operation upgrade`
is a rolling upgrade from $KIROA_PREVIOUS_PROGRAM. With $KEEP_DIRECTORY, the data and the logs remain.
"""

import argparse
import collections
import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor

from local_cluster import *

COMMIT_TIMEOUT_SECONDS = 70
METRIC_PATTERN = "early_|skipped_summ|short_req|bound_t|template_|shared_v|prepared|failed_|unexpected|compared|summarized|retr|malformed|paged_r|preloaded_b"
ERROR_PATTERN = "panick|ERROR|iverge|alformed|ChainBroken|slice fail"


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = dict(seed=1, workload="skewed", accounts=20000, blocks=60, transactions=6000, shards=4, partitions=2, replicas=1, coordinators=1, rules="1")
    defaults |= dict(faults="", tail_probability="", unused_batch_share=0.2, speculation_share=0.2, pipeline_share=0.2, pause=0.25, max_lookahead=3)
    for name, default in defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    parser.add_argument("--operation", choices=["split", "upgrade"])
    parser.add_argument("--set", action="append", default=[], help="a tuning setting")
    return parser.parse_args()


def decode_batch(batch):
    offset, transactions = 4, []
    while offset < len(batch):
        (length,) = struct.unpack_from("<I", batch, offset)
        transactions.append(batch[offset + 4 : offset + 4 + length])
        offset += 4 + length
    return transactions


def mutate_blocks(rng, source_blocks):
    """Returns `source_blocks`, which have one batch each, with random batches and fee recipients."""
    blocks, batches = [], []
    for height, fee_recipient, (batch,) in source_blocks:
        transactions, previous_batches = decode_batch(batch), batches
        count, batch_count = len(transactions), rng.choice([1, 2, 2, 3, 4, 4, 6, 8, 8, 16, 70, 250])
        is_uneven = rng.random() < 0.5
        bounds = sorted(rng.randrange(count + 1) if is_uneven else count * index // batch_count for index in range(1, batch_count))
        batches = [encode_batch(transactions[start:end]) for start, end in zip([0, *bounds], [*bounds, count])]
        malformed_batch = encode_batch([b"", b"x" * 50] * rng.choice([1, 700]))
        for share, candidates in [(0.25, batches), (0.15, [encode_batch([])]), (0.1, [malformed_batch]), (0.15, previous_batches)]:
            if candidates and rng.random() < share:
                batches.insert(rng.randrange(len(batches) + 1), rng.choice(candidates))
        transaction = rng.choice(transactions)
        addresses = [transaction[34:66], transaction[69:101]] if len(transaction) > 170 else [bytes(32)] * 2
        (fee_recipient,) = rng.choices([*addresses, bytes(32), rng.randbytes(32), fee_recipient], [15, 15, 10, 10, 50])
        blocks.append((height, fee_recipient, batches))
    return blocks


class Fuzzer:
    def __init__(self, options, rng, cluster, blocks, expected):
        self.options, self.rng, self.cluster, self.blocks, self.expected = options, rng, cluster, blocks, expected
        self.shards = [cluster.get_shard(index) for index in range(options.shards)]
        self.coordinators = [cluster.get_coordinator(index) for index in range(options.coordinators)]
        self.counters, self.failures, self.references = collections.Counter(), [], {}
        self.stop_event, self.pool, self.committed_height = threading.Event(), ThreadPoolExecutor(8), 0

    def inject_faults(self):
        rng = random.Random(self.options.seed)
        names = [name for name in self.cluster.names if name.startswith(tuple(self.options.faults.split(",")))]
        while not self.stop_event.wait(rng.uniform(0.5, 3)):
            name = rng.choice(names)
            process = self.cluster.processes[name]
            if process.poll() is not None:
                self.failures.append(f"{name} exited with {process.returncode}")
                return
            if rng.random() < 0.5:
                self.counters["kill"] += 1
                self.cluster.stop_node(name)
                time.sleep(rng.uniform(0, 0.5))
                self.cluster.start_node(name)
            else:
                self.counters["pause"] += 1
                process.send_signal(signal.SIGSTOP)
                time.sleep(rng.choice([0.05, 0.2, 0.6, 1.5]))
                process.send_signal(signal.SIGCONT)

    def run_operation(self):
        cluster = self.cluster
        command = ["cluster", "--dir", cluster.directory]
        while self.committed_height < 5:
            if self.stop_event.wait(0.2):
                return
        try:
            if self.options.operation == "upgrade":
                cluster.program = KIROA
                for name in random.Random(self.options.seed).sample(cluster.names, len(cluster.names)):
                    cluster.stop_node(name, signal.SIGTERM)
                    cluster.start_node(name)
                    time.sleep(1.5)
                run_kiroa(*command, "wait")
                run_kiroa(*command, "finalize-upgrade")
            else:
                for factor in (2, 4):
                    output = run_kiroa(*command, "split", "--partitions", self.options.partitions * factor)
                    for name in sorted(set(re.findall(r"state-\d+-\d{4}", output)) - set(cluster.processes)):
                        cluster.start_node(name)
                    run_kiroa(*command, "wait")
                    time.sleep(3)
            print(f"the {self.options.operation} ended at height {self.committed_height}", flush=True)
        except (SetupError, subprocess.TimeoutExpired) as error:
            self.failures.append(f"the {self.options.operation} failed: {error}")

    def preload_batch(self, batch, shard):
        try:
            self.shards[shard].PreloadBatch(proto.PreloadBatchRequest(batch=batch), timeout=3)
        except grpc.RpcError as error:
            self.counters[f"preload {get_error_kind(error)}"] += 1
        return proto.BatchReference(digest=blake3(batch).digest(), transaction_count=struct.unpack_from("<I", batch)[0], shard=shard)

    def preload_block(self, height):
        if height > len(self.blocks) or height in self.references:
            return
        rng, batches = self.rng, self.blocks[height - 1][2]
        shards = [rng.randrange(len(self.shards))] if rng.random() < 0.15 else range(len(self.shards))
        order = rng.sample(range(len(batches)), len(batches))
        futures = {index: self.pool.submit(self.preload_batch, batches[index], rng.choice(shards)) for index in order}
        self.references[height] = [futures[index].result() for index in range(len(batches))]
        if rng.random() < self.options.unused_batch_share:
            self.preload_batch(rng.choice(rng.choice(self.blocks)[2]), rng.randrange(len(self.shards)))

    def create_block(self, height, fee_recipient=None, references=None):
        fee_recipient, references = fee_recipient or self.blocks[height - 1][1], references or self.references[height]
        return proto.Block(preloaded=proto.PreloadedBlock(height=height, fee_recipient=fee_recipient, batches=references))

    def find_leader(self):
        for _ in range(100):
            for coordinator in self.coordinators:
                try:
                    if coordinator.GetStatus(proto.GetStatusRequest(), timeout=0.5).is_active:
                        return coordinator
                except grpc.RpcError:
                    pass
            time.sleep(0.1)
        return self.coordinators[0]

    def check_result(self, result):
        row = convert_result(result)
        if list_wrong_heights([row], self.expected) or (result.HasField("receipts") and blake3(result.receipts).hexdigest() != row["receipts_root"]):
            self.failures.append(f"{row} differs from the reference")

    def submit_blocks(self, leader, blocks):
        requests = [proto.SubmitRequest(block=block, acknowledged_height=self.committed_height) for block in blocks]
        for result in leader.SubmitBlocks(iter(requests), timeout=20):
            self.check_result(result)
            self.committed_height += 1

    def speculate_blocks(self, leader, heights):
        rng, first_height, versions = self.rng, heights[0], []
        if rng.random() < 0.5:
            self.preload_block(first_height + 1)
            references = self.references.get(first_height + 1) if rng.random() < 0.5 else self.references[first_height][::-1]
            rival = leader.Speculate.future(proto.SpeculateRequest(block=self.create_block(first_height, rng.randbytes(32), references)), timeout=20)
            if rng.random() < 0.6:
                rival.exception()
        for height in heights:
            if versions:
                time.sleep(rng.choice([0, self.options.pause]))
            request = proto.SpeculateRequest(block=self.create_block(height), parent_lineage=versions[-1].lineage if versions else None)
            result = leader.Speculate(request, timeout=20)
            self.check_result(result)
            versions.append(result.header.version)
        for version in versions:
            self.check_result(leader.Finalize(proto.FinalizeRequest(version=version, acknowledged_height=first_height - 1), timeout=20))
            self.committed_height += 1

    def submit_encoded_block(self, height):
        deadline = time.monotonic() + COMMIT_TIMEOUT_SECONDS
        while self.committed_height < height:
            try:
                self.submit_blocks(self.find_leader(), [proto.Block(encoded=encode_block(*self.blocks[height - 1]))])
            except grpc.RpcError as error:
                if time.monotonic() > deadline:
                    self.failures.append(f"block {height} did not commit in {COMMIT_TIMEOUT_SECONDS} s: {error.details()}")
                    return
                time.sleep(0.2)

    def commit_next_blocks(self):
        rng, options, first_height = self.rng, self.options, self.committed_height + 1
        block_count = rng.randint(2, 4) if rng.random() < options.pipeline_share else 1
        heights = range(first_height, min(first_height + block_count, len(self.blocks) + 1))
        for height in range(first_height, heights.stop + (rng.randint(1, options.max_lookahead) if rng.random() < 0.3 else 0)):
            self.preload_block(height)
        time.sleep(rng.choice([0, 0.03, *[options.pause] * 3]))
        mode = "speculate" if rng.random() < options.speculation_share else "submit"
        self.counters[mode] += len(heights)
        try:
            if mode == "speculate":
                self.speculate_blocks(self.find_leader(), heights)
            else:
                self.submit_blocks(self.find_leader(), map(self.create_block, heights))
        except grpc.RpcError as error:
            self.counters[f"{mode} {get_error_kind(error)}"] += 1
            self.submit_encoded_block(min(self.committed_height + 1, heights[-1]))

    def commit_all_blocks(self):
        tasks = [(self.inject_faults, self.options.faults), (self.run_operation, self.options.operation)]
        threads = [threading.Thread(target=task, daemon=True) for task, is_enabled in tasks if is_enabled]
        for thread in threads:
            thread.start()
        try:
            while self.committed_height < len(self.blocks) and not self.failures:
                self.commit_next_blocks()
        finally:
            self.stop_event.set()
            for thread in threads:
                thread.join()
        for name, status in self.cluster.list_exited_nodes():
            # The parents of a split exit when it ends.
            if not (self.options.operation == "split" and name.startswith("state") and status in (0, 78)):
                self.failures.append(f"{name} exited with {status}")

    def collect_metrics(self):
        totals = collections.Counter()
        for name in self.cluster.processes:
            try:
                totals.update({key: int(value) for key, value in self.cluster.get_metrics(name).items() if re.match(METRIC_PATTERN, key)})
            except (grpc.RpcError, KeyError, ValueError, kiroa.KiroaError):
                print(f"{name} returned no metrics")
        return dict(totals)


def run_scenario(directory):
    options = parse_options()
    rng, genesis, path = random.Random(options.seed), directory / "genesis.json", directory / "blocks.bin"
    sizes = ["--accounts", options.accounts, "--signers", min(options.accounts, 50000), "--block-count", options.blocks, "--transactions", options.transactions]
    run_kiroa("generate", "--genesis", genesis, "--blocks", path, *sizes, "--workload", options.workload, "--seed", options.seed, "--rules", options.rules)
    blocks = mutate_blocks(rng, read_blocks(path))
    write_blocks(path, [encode_block(*block) for block in blocks])
    rules = ["--rules", options.rules] if "," in options.rules else []
    expected = compute_reference(genesis, path, *rules)
    latency = ["--inject-latency=200us", "--inject-tail-delay=150ms", "--inject-tail-probability", options.tail_probability] if options.tail_probability else []
    program = os.environ["KIROA_PREVIOUS_PROGRAM"] if options.operation == "upgrade" else KIROA
    node_counts = options.shards, options.partitions, options.replicas, options.coordinators
    with Cluster(directory, genesis, *node_counts, options.set, latency, init_options=rules, program=program) as cluster:
        fuzzer = Fuzzer(options, rng, cluster, blocks, expected)
        fuzzer.commit_all_blocks()
        print(dict(fuzzer.counters), fuzzer.collect_metrics())
    error_lines = [f"{log.name}: {line[:300]}" for log in directory.glob("*.log") for line in log.read_text().splitlines() if re.search(ERROR_PATTERN, line)]
    for line in error_lines[:8]:
        print(line)
    return bool(fuzzer.failures), f"height {fuzzer.committed_height}, failures {fuzzer.failures}"


if __name__ == "__main__":
    run_script(run_scenario)
