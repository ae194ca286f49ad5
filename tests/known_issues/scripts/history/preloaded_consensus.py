"""The phase `preloaded` of `record_history.py`: a consensus that preloads large, contended batches and orders them later.

It needs thousands of signers, such as KIROA_SIGNER_COUNT=12000 with --accounts 20000.
"""

import queue
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass

import grpc
from kiroa.v1 import kiroa_pb2 as proto

import ledger_model as model
from local_cluster import describe_whole_batches, parse_error

# Consecutive batches have different groups of senders, so most nonces are valid in any order.
GROUP_COUNT = 24
HOT_ACCOUNT_COUNT = 40
NONCE_STATUSES = {0, 9, 10}
COVERAGE_METRICS = [
    "short_requests",
    "template_misses",
    "bound_templates",
    "early_read_hits",
    "early_read_misses",
    "early_record_hits",
    "batch_summary_hits",
    "batch_summary_misses",
    "compared_blocks",
    "shared_verdicts",
    "prepared_keys",
    "early_hashings",
    "handovers",
]


@dataclass(eq=False)
class Batch:
    transactions: tuple
    # The ((sender, lane), nonce) of each transaction, or None.
    nonces: list
    accounts: list
    shard: int = 0

    def __post_init__(self):
        self.encoded = model.Block(0, model.ZERO, (self.transactions,)).encode_batches()[0]
        self.digest = model.compute_digest(self.encoded)


class PreloadedConsensus:
    def __init__(self, load, injector):
        self.load, self.injector, self.cluster, self.options = load, injector, load.cluster, load.options
        self.nonces, self.generated_count, self.generated = defaultdict(int), 0, queue.Queue(3)
        self.unordered, self.ordered = [], []
        # The counters by (node, incarnation, metric), and the shard that last received a short request.
        self.counters, self.executor = {}, self.cluster.shards[0]
        self.statuses, self.steps = Counter(), Counter()
        for step in (self.generate_batch, self.run_round, self.poll_metrics):
            load.start_worker(step)

    def create_batch(self, rng, size):
        self.generated_count += 1
        senders = range(HOT_ACCOUNT_COUNT + self.generated_count % GROUP_COUNT, model.SIGNER_COUNT, GROUP_COUNT)
        hot_share, has_freezes = rng.choice([0.003, 0.03, 0.03, 0.2]), rng.random() < 0.2
        height, next_nonces, transactions, nonces, accounts = self.load.committed_height, {}, [], [], [1]

        def choose_recipient():
            draw = rng.random()
            limit = HOT_ACCOUNT_COUNT if draw < hot_share else model.SIGNER_COUNT if draw < 3 * hot_share else None
            accounts.append(rng.randrange(limit) if limit else rng.randrange(model.SIGNER_COUNT, self.options.accounts + 2000))
            return model.get_address(accounts[-1])

        for _ in range(size):
            draw = rng.random()
            if draw < 0.005:
                transactions.append(rng.choice([b"", b"\xff" * 200, b"\xff" + rng.randbytes(8)]))
                nonces.append(None)
                continue
            is_freeze = has_freezes and draw < 0.008
            sender = 0 if is_freeze else rng.randrange(1, HOT_ACCOUNT_COUNT) if rng.random() < hot_share else rng.choice(senders)
            accounts.append(sender)
            options = {"lane": rng.choice([1, 2]) * (rng.random() < 0.08), "is_valid": rng.random() > 0.02}
            if rng.random() < 0.08:
                options["expiry_height"] = height + rng.randrange(6)
            if rng.random() < hot_share:
                options["fee_payer"] = rng.choice([sender, rng.randrange(1, HOT_ACCOUNT_COUNT), rng.choice(senders)])
            key = (sender, options["lane"])
            nonce, fee = next_nonces.get(key, self.nonces[key]), rng.choice([0, 1, 1, 7, 500])
            next_nonces[key] = nonce + options["is_valid"]
            nonces.append((key, nonce))
            if is_freeze:
                payload = model.get_address(rng.randrange(1, 2 * HOT_ACCOUNT_COUNT)) + bytes([rng.random() < 0.3])
                transactions.append(model.sign_transaction(4, sender, nonce, 0, payload, **options))
            elif draw < 0.02:
                payload = model.get_address(rng.randrange(rng.choice([HOT_ACCOUNT_COUNT, model.SIGNER_COUNT])))
                transactions.append(model.sign_transaction(1, sender, nonce, fee, payload, **options))
            else:
                max_amount = rng.choice([1000] * 19 + [model.GENESIS_AMOUNT])
                outputs = [(choose_recipient(), rng.randrange(1, max_amount)) for _ in range(rng.choice([1, 1, 1, 4]))]
                transactions.append(model.create_transfer(sender, nonce, outputs, fee, **options))
        return Batch(tuple(transactions), nonces, accounts)

    def generate_batch(self, rng):
        batch = self.create_batch(rng, rng.choice(self.options.batch_sizes))
        while not self.load.is_stopped:
            with suppress(queue.Full):
                return self.generated.put(batch, timeout=0.2)

    def preload_batch(self, rng, batch, shard):
        for batch.shard in (shard, rng.choice(self.load.placement_shards)):
            with suppress(grpc.RpcError):
                request = proto.PreloadBatchRequest(batch=batch.encoded)
                return self.cluster.get_stub(f"shard-{batch.shard}").PreloadBatch(request, timeout=0.5, metadata=self.cluster.metadata)

    def choose_shard(self, rng):
        """Prefers the shards with the fewest unordered batches."""
        counts = Counter(it.shard for it in self.unordered)
        return min(self.load.placement_shards, key=lambda it: counts[it] + rng.uniform(0, 1.3))

    def create_block(self, rng, height, batches):
        draw, accounts = rng.random(), [it for batch in batches for it in batch.accounts] or [1]
        recipient = rng.choice(accounts) if draw < 0.2 else rng.randrange(HOT_ACCOUNT_COUNT) if draw < 0.3 else self.options.accounts + 3000 + rng.randrange(3)
        block = model.Block(height, model.get_address(recipient), tuple(it.transactions for it in batches))
        block_hash = model.compute_digest(block.encode_prefix() + b"".join(it.digest for it in batches))
        self.load.source.blocks[block_hash] = block
        return block_hash, block, batches

    def describe_block(self, block, batches, form):
        if form == "encoded":
            return proto.Block(encoded=block.encode())
        if form == "preloaded":
            references = [proto.BatchReference(digest=it.digest, transaction_count=len(it.transactions), shard=it.shard) for it in batches]
            return proto.Block(preloaded=proto.PreloadedBlock(height=block.height, fee_recipient=block.fee_recipient, batches=references))
        content = describe_whole_batches(block)
        for run, batch in zip(content.manifest.runs, batches):
            run.shard = batch.shard
            self.load.runs[block.height, batch.digest] = proto.UploadRunRequest(height=block.height, batch_bytes=len(batch.encoded), content=batch.encoded)
        return content

    def record_receipts(self, batches, result):
        self.load.record_commit(result[0])
        self.statuses.update(result[1] or b"")
        for entry, status in zip((it for batch in batches for it in batch.nonces), result[1] or b""):
            if entry and status in NONCE_STATUSES:
                self.nonces[entry[0]] = max(self.nonces[entry[0]], entry[1] + 1)
        self.unordered = [it for it in self.unordered if it not in batches]
        self.ordered = [*self.ordered, *batches][-8:]

    def submit_blocks(self, rng, parent, blocks, is_whole=False):
        """Submits `blocks` on the lineage `parent`, and resubmits them until they commit or a rival does."""
        load = self.load
        for attempt in range(20):
            node, stream, events, requests, lineage = load.leader, next(load.identifiers), [], [], parent
            for position, (block_hash, block, batches) in enumerate(blocks):
                form = rng.choice(["preloaded", "manifest"]) if batches and not is_whole and attempt < rng.choice([1, 2]) else "encoded"
                fields = {"acknowledged_height": load.committed_height, "is_interleaved": False}
                requests.append(proto.SubmitRequest(block=self.describe_block(block, batches, form), parent_lineage=lineage, **fields))
                fields |= {"node": node, "stream": stream, "position": position, "height": block.height, "block": block_hash, "form": form, "parent": lineage}
                events.append(load.record_event("submit", **fields))
                lineage = model.compute_digest(lineage + block_hash)
            call = self.cluster.get_stub(node, "submit").SubmitBlocks(iter(requests), timeout=30, metadata=self.cluster.metadata)
            load.cancel_on_failover(call, node, rng)
            try:
                for result in call:
                    event = events.pop(0)
                    event.update(end=time.monotonic(), result=load.parse_result(result))
                    self.record_receipts(blocks.pop(0)[2], event["result"])
                    parent = event["result"][0][1]
            except grpc.RpcError as error:
                if events:
                    events[0].update(end=time.monotonic(), error=parse_error(error))
            if not events or load.is_stopped or (events[0]["error"] or {}).get("kind") in ("conflicting_block", "unknown_version", "height_gap"):
                return
            time.sleep(0.05)

    def speculate_rivals(self, rng, header):
        """Proposes two or three blocks that share batches, at one height or on each other, and finalizes one."""
        load, node, versions, proposals, threads = self.load, self.load.leader, [header[:2]], {}, []

        def speculate_block(parent, block_hash, block, content):
            request = proto.SpeculateRequest(block=content, parent_lineage=parent[1])
            event = load.call_node("speculate", node, "Speculate", request, load.parse_result, 6, height=block.height, block=block_hash, parent=parent[1])
            results[model.compute_digest(parent[1] + block_hash)] = event["result"]

        results = {}
        for _ in range(rng.choice([1, 2, 2, 3])):
            parent = rng.choice([versions[0], rng.choice(versions)])
            block_hash, block, batches = self.create_block(rng, parent[0] + 1, self.choose_batches(rng))
            content = self.describe_block(block, batches, rng.choice(["preloaded", "manifest"]))
            versions.append((block.height, model.compute_digest(parent[1] + block_hash)))
            proposals[versions[-1]] = (parent, batches)
            threads.append(threading.Thread(target=speculate_block, args=(parent, block_hash, block, content), daemon=True))
            threads[-1].start()
            threads[-1].join(rng.choice([0.005, 1, 1]))
            time.sleep(rng.choice([0, 0.05]))
        version = rng.choice(versions[1:])
        if rng.random() < 0.2 or load.finalize_version(node, version)["error"]:
            load.call_node("abandon", node, "Abandon", proto.AbandonRequest(height=1), lambda it: it.abandoned_count, 2, height=1)
            return
        [it.join(1) for it in threads]
        while version in proposals:
            result, (version, batches) = results.get(version[1]), proposals[version]
            if result:
                self.record_receipts(batches, result)

    def choose_batches(self, rng):
        batches = rng.sample(self.unordered, min(len(self.unordered), rng.randint(2, len(self.cluster.shards))))
        if rng.random() < 0.6:
            batches = list({it.shard: it for it in batches}.values())
        if rng.random() < 0.08:
            batches += batches[:1]
        rng.shuffle(batches)
        return batches

    def request_timed_fault(self, rng):
        """Requests a fault at a random time between the preloading and the commit."""
        cluster, injector = self.cluster, self.injector
        name = rng.choice([self.executor, self.executor, self.load.leader, rng.choice(cluster.shards), rng.choice(cluster.replicas)])
        kind, delay_s, duration_s = rng.choice(["kill", "pause", "pause", "cut"]), rng.uniform(0, 0.2), rng.choice([0, 0.03, 0.1, 0.3, 0.8])
        peers = rng.sample([it for it in cluster.names if it != name], rng.randrange(1, len(cluster.names)))
        links = [rng.choice([(name, it), (it, name)]) for it in peers]
        fault = injector.disturb_links(name, links, "discard") if kind == "cut" else injector.disturb_process(rng, name, kind, ["current"])
        injector.timed_faults.put((time.monotonic() + delay_s, fault, duration_s))

    def run_round(self, rng):
        load = self.load
        if load.phase != "preloaded":
            return time.sleep(0.05)
        if len(self.unordered) > 2 and rng.random() < 0.1:
            self.unordered.pop(0)
        batches = [self.generated.get() for _ in range(len(self.cluster.shards) + rng.randrange(2) - len(self.unordered))]
        if self.ordered and rng.random() < 0.2:
            batches.append(rng.choice(self.ordered))
        has_timed_fault = self.options.has_faults and rng.random() < self.options.timed_fault_share
        for batch in batches:
            # A batch can be on several shards.
            for _ in range(rng.choice([1] * 9 + [2])):
                self.preload_batch(rng, batch, self.choose_shard(rng))
            self.unordered.append(batch)
        # Restarted shards have lost their batches.
        for batch in self.unordered:
            if batch not in batches and rng.random() < 0.5:
                self.preload_batch(rng, batch, batch.shard)
        if has_timed_fault:
            self.request_timed_fault(rng)
        time.sleep(rng.choice([0, 0.01, 0.06, 0.1, 0.15]))
        step, header = rng.choice(["single"] * 5 + ["intervening", "intervening", "pipeline", "rivals", "rivals"]), load.headers[load.committed_height]
        self.steps[step] += 1
        if step == "rivals":
            return self.speculate_rivals(rng, header)
        if step == "intervening":
            # The small block changes keys that the preloaded batches have read.
            small_batch = self.create_batch(rng, rng.choice([0, 10, 100]))
            self.submit_blocks(rng, header[1], [self.create_block(rng, header[0] + 1, [small_batch])], is_whole=True)
            time.sleep(rng.choice([0, 0, 0.002, 0.05]))
            header = load.headers[load.committed_height]
        heights = range(header[0] + 1, header[0] + 1 + (rng.choice([2, 3]) if step == "pipeline" else 1))
        self.submit_blocks(rng, header[1], [self.create_block(rng, it, self.choose_batches(rng)) for it in heights])

    def poll_metrics(self, _rng):
        for name in self.cluster.names:
            with suppress(grpc.RpcError):
                response = self.cluster.get_stub(name, "diagnostics").GetDiagnostics(proto.GetDiagnosticsRequest(), timeout=0.2)
                for sample in response.samples:
                    if sample.name in COVERAGE_METRICS:
                        key = (name, response.incarnation, sample.name)
                        if sample.name == "short_requests" and sample.value > self.counters.get(key, 0):
                            self.executor = name
                        self.counters[key] = sample.value
        time.sleep(0.7)

    def print_coverage(self):
        counters = dict(self.counters)
        print("coverage:", {name: sum(value for key, value in counters.items() if key[2] == name) for name in COVERAGE_METRICS})
        print("rounds:", dict(self.steps), "statuses:", dict(sorted(self.statuses.items())), flush=True)
