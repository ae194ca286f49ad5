"""Runs a cluster under concurrent clients and random faults, records every request and response, and checks the record.

Exits 1 if `check_history.py` finds a violation, 0 if not, and 2 if the set-up fails. `--control` injects no fault.
"""

import argparse
import itertools
import json
import os
import pickle
import queue
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path

import kiroa  # Before grpc, as python/README.md asks.
import grpc
from kiroa.v1 import kiroa_pb2 as proto

import ledger_model as model
from check_history import check_history
from inject_faults import CHANGES, FaultInjector
from local_cluster import KIROA, NICENESS_SETTINGS, Cluster, cut_runs, describe_whole_batches, parse_error, parse_header, parse_result, wait_until
from preloaded_consensus import PreloadedConsensus
from record_backups import BackupRecorder
from thread_pauses import ThreadPausers

get_time = time.monotonic
CALL_TIMEOUT_S = 12
PHASES = ["streams", "rivals", "speculation", "mixed", "interleaved", "backlog", "python-client", "command"]
DEFECTS = ["other_history", "unnamed_parent", "other_parent", "future_acknowledgement", "interleaved_without_parent"]
FOREIGN_METADATA = [("kiroa-history-id", "5a" * 32)]
# The lowest permitted budget. It leaves the store 8 MiB, so a partition of over 120,000 keys is paged.
MIN_MEMORY_BYTES = 224 << 20
# Documented settings that make rare paths frequent.
TUNING_CHOICES = {
    "link.peer_timeout": ["5ms", "300ms"],
    "link.route_timeout": ["1ms"],
    "coordinator.pipeline_depth": [1, 3, 128],
    "coordinator.min_slice_transactions": [1, 256],
    "coordinator.overlap": ["none", "windows"],
    "coordinator.lookback_depth": [0, 1, 3],
    "coordinator.backlog_slice_count": [1, 16],
    "coordinator.max_hops": [2, 8],
    "coordinator.request_timeout": ["150ms", "500ms"],
    "coordinator.min_attempt_timeout": ["2ms", "10ms"],
    "shard.verification_chunk_transactions": [1, 7],
    "shard.min_hedge_delay": ["1ms"],
    "shard.max_preloaded_bytes": [0, 100_000],
    "replica.retained_version_count": [1, 4, 600],
    "link.acknowledgement_delay": ["1ms", "50ms"],
    "coordinator.is_forwarding_enabled": ["false"],
    "coordinator.max_run_bytes": [4096],
    "coordinator.pipeline_bytes": [100_000],
    "replica.watermark_flush_delay": ["1ms", "2s"],
    "replica.checkpoint_step_interval": ["1ms"],
    "replica.scrub_step_interval": ["5ms"],
    "replica.peer_timeout": ["5ms"],
    "replica.catch_up_reply_bytes": [1, 4096],
    "replica.min_replay_block_count": [1, 2],
    "storage.log_segment_bytes": [4096, 32768],
    "storage.log_fill_bytes": [0],
    "storage.min_checkpoint_log_bytes": [1, 20_000],
    "storage.checkpoint_log_percent": [0],
    "storage.step_bytes": [8192],
    "storage.max_piece_bytes": [4096],
    "storage.records_per_bucket": [2, 16],
}
# Each start of a node draws its own values, as during the documented rolling change of the tuning.
MIXED_TUNING_CHOICES = {
    name: values for name, values in TUNING_CHOICES.items() if name not in ("replica.retained_version_count", "coordinator.request_timeout")
} | {
    "storage.records_per_bucket": [2, 3, 5, 16] * 2,
    "coordinator.max_hops": [1, 2, 8, 254],
    "coordinator.backlog_slice_count": [1, 16, 256],
    "coordinator.max_run_bytes": [1, 4096],
    "coordinator.probe_bytes": [0, 1],
    "coordinator.pipeline_bytes": [0, 100_000],
    "storage.step_bytes": [1, 8192],
    "storage.max_piece_bytes": [512, 4096],
    "storage.max_held_log_bytes": [0],
    "threads.critical_count": [1, 4],
    "threads.background_count": [1, 4],
    "threads.io_count": [1, 3],
    "storage.checkpoint_sync_bytes": [4096],
    "storage.log_fill_bytes": [0, 1, 700],
    "storage.log_segment_bytes": [4096, 5000, 32768, 1 << 20],
    "signatures.backend": ["portable"],
}
SMALL_STORAGE = [
    "storage.log_segment_bytes=262144",
    "storage.log_fill_bytes=16384",
    "storage.min_checkpoint_log_bytes=262144",
    "storage.checkpoint_log_percent=10",
    "storage.step_bytes=65536",
    "storage.max_piece_bytes=65536",
    "replica.catch_up_reply_bytes=65536",
    "replica.scrub_pass_interval=1s",
]


class Load:
    def __init__(self, cluster, options):
        self.cluster, self.options = cluster, options
        self.source = model.BlockSource(options.seed, options.accounts, options.block_sizes, options.padding_bytes)
        self.events, self.threads = [], []
        self.is_stopped, self.phase, self.leader = False, "streams", cluster.coordinators[0]
        # Committed headers by height, and the highest height that any response reported.
        self.headers, self.committed_height = {}, 0
        self.identifiers = itertools.count(1)
        # Each distinct (header, rules version, rules hash, header hash) of any response.
        self.header_hashes = set()
        self.retained_version_count = int(options.settings.get("replica.retained_version_count", 64))
        self.runs, self.placement_shards = {}, list(range(len(cluster.shards)))
        self.keys = [
            model.derive_balance_key(model.get_address(index))
            for index in [*range(options.accounts - 200, options.accounts + 500), *range(0, options.accounts, options.accounts // 2000 + 1)]
        ]
        self.keys += [
            derive(model.get_address(index)) for index in range(model.SIGNER_COUNT) for derive in (model.derive_balance_key, model.derive_nonce_key)
        ] * 3

    def record_event(self, operation, **fields):
        event = {"operation": operation, "start": get_time(), "end": None, "error": None, "result": None, **fields}
        self.events.append(event)
        return event

    def record_commit(self, header):
        self.headers.setdefault(header[0], header)
        self.committed_height = max(self.committed_height, header[0])

    def record_header_hash(self, header, message):
        self.header_hashes.add((header, message.rules.version, message.rules.hash, message.header_hash))
        return header

    def parse_result(self, message):
        result = parse_result(message)
        self.record_header_hash(result[0], message)
        return result

    def parse_client_result(self, result):
        it = result.header
        header = (it.height, it.lineage, it.block_hash, it.state_root, it.receipts_root)
        self.header_hashes.add((header, it.rules.version, it.rules.hash, it.compute_hash()))
        return header, result.receipts

    def call_node(self, operation, node, method, request, parse, timeout_s=CALL_TIMEOUT_S, metadata=None, **fields):
        call, metadata = getattr(self.cluster.get_stub(node), method), metadata or self.cluster.metadata
        event = self.record_event(operation, node=node, history=metadata[0][1], **fields)
        try:
            response = call(request, timeout=timeout_s, metadata=metadata)
            end, event["result"] = get_time(), parse(response)
        except grpc.RpcError as error:
            end, event["error"] = get_time(), parse_error(error)
        event["end"] = end
        return event

    def start_worker(self, step, *arguments):
        rng = random.Random(f"{self.options.seed}/{len(self.threads)}")

        def run_steps():
            while not self.is_stopped:
                try:
                    step(rng, *arguments)
                except Exception:
                    self.record_event("harness_error", description=traceback.format_exc())
                    time.sleep(0.5)

        self.threads.append(threading.Thread(target=run_steps, daemon=True))
        self.threads[-1].start()

    def start_workers(self):
        self.statuses = {}
        for index in range(3):
            self.start_worker(self.run_submitter, index)
        for step in (self.watch_coordinators, self.choose_phase, self.run_speculation, self.run_product_client, self.repair_final_block):
            self.start_worker(step)
        readers = [
            *[self.query_records, self.query_result, self.query_replica] * 2,
            self.check_transactions,
            self.submit_defective_blocks,
            self.call_with_foreign_history,
        ]
        # With --reader-pause, fewer readers leave this process more time to submit blocks.
        for step in readers + [self.stream_results, self.stream_with_client, self.stream_with_client] * (not self.options.reader_pause):
            self.start_worker(lambda rng, step=step: (step(rng), time.sleep(self.options.reader_pause)))
        for operation in ("client_feed", "client_result"):
            self.start_worker(self.stream_with_client, operation)

    def watch_coordinators(self, _rng):
        for node in set(self.cluster.coordinators) - set(self.statuses):
            self.statuses[node] = None
            self.start_worker(self.poll_status, node)
            self.start_worker(self.supply_runs, node)
        time.sleep(0.05)

    def choose_phase(self, rng):
        self.phase = rng.choice(self.options.phases)
        self.record_event("phase", description=self.phase)
        for key in [key for key in list(self.runs) if key[0] <= self.committed_height]:
            self.runs.pop(key, None)
        time.sleep(rng.uniform(1.5, 5))

    def choose_coordinator(self, rng, random_share=0.1):
        return rng.choice(self.cluster.coordinators) if rng.random() < random_share else self.leader

    def poll_status(self, rng, node):
        def parse_status(status):
            problem = (status.problem.kind, status.problem.message) if status.HasField("problem") else None
            return {
                "is_active": status.is_active,
                "epoch": status.epoch,
                "header": self.record_header_hash(parse_header(status.committed), status),
                "problem": problem,
            }

        if node not in self.cluster.coordinators and node not in self.cluster.processes:
            self.statuses[node] = None
            return time.sleep(1)
        event = self.call_node("status", node, "GetStatus", proto.GetStatusRequest(), parse_status, 1)
        self.statuses[node] = event["result"]
        if event["result"]:
            self.record_commit(event["result"]["header"])
        active = [(status["epoch"], name) for name, status in list(self.statuses.items()) if status and status["is_active"]]
        self.leader = max(active)[1] if active else self.leader
        if self.options.takeovers and node != self.leader and active and rng.random() < 0.003:
            self.call_node("take_over", node, "TakeOver", proto.TakeOverRequest(epoch=max(active)[0]), bool, 1)
        time.sleep(0.05)

    def upload_run(self, shard, request):
        try:
            return self.cluster.get_stub(f"shard-{shard}").UploadRun(request, timeout=0.3, metadata=self.cluster.metadata)
        except grpc.RpcError:
            return None

    def supply_runs(self, rng, node):
        served = set()
        with suppress(grpc.RpcError):
            for placement in self.cluster.get_stub(node, "status").WatchPlacement(proto.WatchPlacementRequest(), timeout=10):
                self.placement_shards = [it.shard for it in placement.weights] or self.placement_shards
                for request in placement.requested_runs:
                    if (placement.epoch, request.id) not in served and (run := self.runs.get((request.height, request.digest))):
                        served.add((placement.epoch, request.id))
                        if rng.random() < 0.3 or not self.upload_run(request.shard, run):
                            self.cluster.get_stub(node).ForwardRun(proto.ForwardRunRequest(shard=request.shard, run=run), timeout=1)
        time.sleep(0.1)

    def create_content(self, rng, block, form):
        """Returns the `Block` message in `form`, or the encoded one if a shard does not answer."""
        if form == "unsupplied":
            return describe_whole_batches(block), form
        if form == "manifest":
            runs, piece_size = [], max(sum(map(len, block.batches)) // rng.randrange(1, 5), 1)
            for request in cut_runs(block, piece_size):
                shard = rng.choice(self.placement_shards)
                if not (response := self.upload_run(shard, request)):
                    return proto.Block(encoded=block.encode()), "encoded"
                self.runs[block.height, response.digest] = request
                stated_shard = rng.choice([shard] * 8 + [None, rng.randrange(self.cluster.config["shards"])])
                runs.append(proto.ManifestRun(run_descriptor=response.run_descriptor, byte_count=len(request.content), shard=stated_shard))
            return proto.Block(manifest=proto.Manifest(height=block.height, fee_recipient=block.fee_recipient, runs=runs)), form
        if form == "preloaded":
            with suppress(grpc.RpcError):
                references = []
                for batch in block.encode_batches():
                    shard = rng.choice(self.placement_shards)
                    response = self.cluster.get_stub(f"shard-{shard}").PreloadBatch(proto.PreloadBatchRequest(batch=batch), timeout=0.3)
                    references.append(proto.BatchReference(digest=response.digest, transaction_count=response.transaction_count, shard=shard))
                return proto.Block(preloaded=proto.PreloadedBlock(height=block.height, fee_recipient=block.fee_recipient, batches=references)), form
        return proto.Block(encoded=block.encode()), "encoded"

    def get_chain_block(self, height):
        """Returns the committed block of `height` if it is known, and otherwise variant 0."""
        header = self.headers.get(height)
        return (header[2], self.source.blocks[header[2]]) if header else self.source.get_block(height)

    def run_submitter(self, rng, index):
        phase = self.phase
        if phase in ("speculation", "python-client", "command", "preloaded") or (phase == "backlog" and index):
            return time.sleep(0.05)
        is_interleaved, node, stream = phase == "interleaved", self.choose_coordinator(rng, 0.05), next(self.identifiers)
        first_height = max(self.options.base_height + 1, self.committed_height + 1 - rng.choice([0, 0, 0, 1, 5, 30] + [300] * (phase == "streams")))
        heights = [height for height in range(first_height, first_height + rng.choice([5, 40, 400])) if not is_interleaved or height % 3 == index]
        window = threading.Semaphore(150 if phase == "backlog" else rng.choice([1, 2, 8, 40]))
        parent_header = self.headers.get(first_height - 1)
        if is_interleaved and not parent_header:
            return self.query_result(rng, first_height - 1)
        # The share of the blocks that have `parent_lineage`. The others follow their stream or `acknowledged_height`.
        lineage_share = 1 if is_interleaved else rng.choice([0, 0.5, 1]) * bool(parent_header)
        forms = rng.choice([["encoded"], ["encoded"], ["manifest"], ["encoded", "manifest", "preloaded"]])
        # From `fork_height` on, the stream sends blocks that no other stream sends.
        fork_height = self.committed_height + rng.randrange(-3, 8) if phase in ("rivals", "mixed") and rng.random() < 0.4 else None
        has_unsupplied = fork_height and self.options.unsupplied and rng.random() < 0.1
        pending, is_closed = queue.SimpleQueue(), threading.Event()
        pause_s = 0 if phase == "backlog" else self.options.block_interval

        def iter_requests():
            lineage, lineage_height = parent_header and parent_header[1], first_height - 1
            for position, height in enumerate(heights):
                while not window.acquire(timeout=0.1) and not is_closed.is_set():
                    pass
                if is_closed.is_set() or self.is_stopped or self.phase != phase:
                    return
                if height > self.committed_height:
                    time.sleep(pause_s * rng.random() * (6 if is_interleaved else 2))
                for skipped_height in range(lineage_height + 1, height):
                    lineage = model.compute_digest(lineage + self.get_chain_block(skipped_height)[0])
                block_hash, block = self.source.get_block(height, stream) if fork_height and height >= fork_height else self.get_chain_block(height)
                content, form = self.create_content(rng, block, "unsupplied" if has_unsupplied and height == fork_height else rng.choice(forms))
                parent = lineage if rng.random() < lineage_share else None
                acknowledged_height = self.committed_height if rng.random() < 0.7 or not (parent or position) else 0
                pending.put(
                    self.record_event(
                        "submit",
                        node=node,
                        stream=stream,
                        position=position,
                        height=height,
                        block=block_hash,
                        form=form,
                        parent=parent,
                        is_interleaved=is_interleaved,
                        acknowledged_height=acknowledged_height,
                    )
                )
                yield proto.SubmitRequest(block=content, acknowledged_height=acknowledged_height, is_interleaved=is_interleaved, parent_lineage=parent)
                lineage, lineage_height = lineage and model.compute_digest(lineage + block_hash), height

        call = self.cluster.get_stub(node, "submit").SubmitBlocks(iter_requests(), timeout=30, metadata=self.cluster.metadata)
        self.cancel_on_failover(call, node, rng)
        try:
            for result in call:
                end, event = get_time(), pending.get_nowait()
                event.update(end=end, result=self.parse_result(result))
                self.record_commit(event["result"][0])
                window.release()
            if not pending.empty():
                pending.get().update(end=get_time(), error={"code": "OK", "kind": None, "message": "the stream ended without a result"})
        except grpc.RpcError as error:
            if not pending.empty():
                event = pending.get()
                event.update(end=get_time(), error=parse_error(error))
                if event["error"]["kind"] == "conflicting_block":
                    self.query_result(rng, event["height"])
            time.sleep(0.02)
        is_closed.set()

    def submit_defective_blocks(self, rng):
        """Sends a block that must be refused and a successor on one stream. No other request has either block."""
        defect, node, stream = rng.choice(DEFECTS), self.choose_coordinator(rng), next(self.identifiers)
        committed_height = self.committed_height
        height = max(committed_height + rng.choice([1, 1, 1, 2, 3]), self.options.base_height + 2)
        blocks = [self.source.get_block(height + offset, stream) for offset in range(2)]
        fields = {
            "other_history": {"acknowledged_height": committed_height},
            "unnamed_parent": {"acknowledged_height": min(committed_height, height - 2)},
            "other_parent": {"acknowledged_height": committed_height, "parent_lineage": rng.randbytes(32), "is_interleaved": rng.random() < 0.3},
            "future_acknowledgement": {"acknowledged_height": committed_height + 1_000_000},
            "interleaved_without_parent": {"acknowledged_height": committed_height, "is_interleaved": True},
        }[defect]
        requests = [
            proto.SubmitRequest(block=proto.Block(encoded=blocks[0][1].encode()), **fields),
            proto.SubmitRequest(block=proto.Block(encoded=blocks[1][1].encode()), acknowledged_height=committed_height),
        ]
        event = self.record_event("defective_submit", node=node, defect=defect, height=height, blocks=[it[0] for it in blocks])
        metadata = FOREIGN_METADATA if defect == "other_history" else self.cluster.metadata
        try:
            event["result"] = [parse_result(it) for it in self.cluster.get_stub(node, "submit").SubmitBlocks(iter(requests), timeout=2, metadata=metadata)]
        except grpc.RpcError as error:
            event["error"] = parse_error(error)
        event["end"] = get_time()
        time.sleep(0.1)

    def call_with_foreign_history(self, rng):
        node, height = rng.choice(self.cluster.names), self.committed_height
        method, request = rng.choice(
            {
                "co": [
                    ("GetStatus", proto.GetStatusRequest()),
                    ("GetResult", proto.GetResultRequest(height=height)),
                    ("GetRecords", proto.GetRecordsRequest(keys=self.keys[:1])),
                    ("Abandon", proto.AbandonRequest(height=1)),
                    ("CheckTransactions", proto.CheckTransactionsRequest()),
                    ("GetRuntime", proto.GetRuntimeRequest()),
                ],
                "sh": [("PreloadBatch", proto.PreloadBatchRequest(batch=bytes(4)))],
                "st": [("GetChanges", proto.GetChangesRequest(start_height=height)), ("GetSubtreeRoot", proto.GetSubtreeRootRequest(height=height))],
            }[node[:2]]
        )
        self.call_node("foreign_call", node, method, request, lambda _: True, 0.5, FOREIGN_METADATA, description=method)
        time.sleep(0.2)

    def check_transactions(self, rng, node=None, parent=None):
        """Checks transactions on `parent`, or on the latest or a recent committed version."""
        is_worker = node is None
        if is_worker and rng.random() < 0.6:
            header = self.headers.get(self.committed_height - rng.choice([0, 1, rng.randrange(self.retained_version_count + 16)]))
            parent = header and header[:2]
        height = (parent[0] if parent else self.committed_height) + rng.choice([0, 1, 1, 1, 2])
        transactions = [it for batch in self.source.get_block(max(height, 1))[1].batches for it in batch if len(it) < 2000][: rng.choice([1, 60])]
        fields = {"transactions": transactions, "fee_recipient": model.get_address(rng.randrange(8)), "is_independent": rng.random() < 0.3}
        request = proto.CheckTransactionsRequest(parent=parent and proto.StateVersion(height=parent[0], lineage=parent[1]), **fields)

        def parse_check(response):
            return (response.parent.height, response.parent.lineage), [
                (it.status, it.expected_nonce if it.HasField("expected_nonce") else None) for it in response.results
            ]

        self.call_node(
            "check",
            node or self.choose_coordinator(rng, 0.3),
            "CheckTransactions",
            request,
            parse_check,
            CALL_TIMEOUT_S if is_worker else 0.5,
            version=parent,
            height=parent and parent[0],
            is_committed=is_worker,
            **fields,
        )
        time.sleep(0.03 * is_worker)

    def cancel_on_failover(self, call, node, rng):
        """Cancels most calls soon after another coordinator leads; the others stay open on the deposed one."""

        def watch_leader():
            if wait_until(lambda: call.done() or self.is_stopped or self.leader != node, 40, 0.1):
                time.sleep(0.1)
                call.cancel()

        if rng.random() < 0.8:
            threading.Thread(target=watch_leader, daemon=True).start()

    def run_speculation(self, rng):
        if self.phase not in ("speculation", "mixed"):
            return time.sleep(0.05)
        node, versions, calls = self.choose_coordinator(rng, 0.05), [self.headers[self.committed_height][:2]], []

        def speculate_block(parent, block_hash, block, content):
            request = proto.SpeculateRequest(block=content, parent_lineage=parent[1])
            self.call_node("speculate", node, "Speculate", request, self.parse_result, height=block.height, block=block_hash, parent=parent[1])

        for _ in range(rng.choice([1, 3, 8, 25])):
            parent = rng.choice([versions[-1], versions[-1], rng.choice(versions)])
            draw = rng.random()
            if draw < 0.75 or len(versions) == 1:
                block_hash, block = self.source.get_block(parent[0] + 1, rng.choice([0, 1, next(self.identifiers)]))
                content, _ = self.create_content(rng, block, rng.choice(["encoded", "encoded", "manifest", "preloaded"]))
                calls.append(threading.Thread(target=speculate_block, args=(parent, block_hash, block, content), daemon=True))
                calls[-1].start()
                calls[-1].join(rng.choice([0.003, 1, 1]))
                versions.append((block.height, model.compute_digest(parent[1] + block_hash)))
                if rng.random() < 0.3:
                    self.check_transactions(rng, node, rng.choice(versions))
            elif draw < 0.82:
                height = max(parent[0], 1)
                self.call_node("abandon", node, "Abandon", proto.AbandonRequest(height=height), lambda it: it.abandoned_count, 2, height=height)
            else:
                self.finalize_version(node, parent)
        if self.finalize_version(node, rng.choice([versions[-1], rng.choice(versions)]))["error"]:
            self.call_node("abandon", node, "Abandon", proto.AbandonRequest(height=1), lambda it: it.abandoned_count, 2, height=1)
            # A final block whose batches are lost needs its resubmission.
            self.resubmit_final_block(rng, node)

    def resubmit_final_block(self, rng, node):
        height = self.committed_height + 1
        block_hash = self.source.get_block(height)[0]
        for _ in range(2):
            event = self.record_event(
                "submit",
                node=node,
                stream=next(self.identifiers),
                position=0,
                height=height,
                block=block_hash,
                form="encoded",
                parent=None,
                is_interleaved=False,
                acknowledged_height=height - 1,
            )
            results, error = self.cluster.submit_contents([proto.Block(encoded=self.source.blocks[block_hash].encode())], node, 2, height - 1)
            event.update(end=get_time(), error=None if results else error, result=results[0] if results else None)
            if results or error["kind"] != "conflicting_block":
                return
            block_hash = bytes.fromhex(error["fields"]["existing"])

    def finalize_version(self, node, version):
        request = proto.FinalizeRequest(version=proto.StateVersion(height=version[0], lineage=version[1]), acknowledged_height=self.committed_height)
        event = self.call_node(
            "finalize", node, "Finalize", request, self.parse_result, 2 if self.options.has_faults else CALL_TIMEOUT_S, height=version[0], lineage=version[1]
        )
        if event["result"]:
            self.record_commit(event["result"][0])
        return event

    def repair_final_block(self, rng):
        """Acts as a consensus that resubmits, in encoded form, a final block that waits for its content."""
        height = self.committed_height
        time.sleep(1)
        if height == self.committed_height and rng.random() < self.options.repair_share:
            self.resubmit_final_block(rng, self.leader)

    def query_records(self, rng):
        height = rng.choice(
            [
                None,
                None,
                max(
                    self.options.base_height,
                    self.committed_height
                    - rng.choice([-2, -1, 0, 1, rng.randrange(self.retained_version_count), rng.randrange(self.retained_version_count + 16)]),
                ),
            ]
        )
        keys = rng.sample(self.keys, rng.choice([1, 4, 12]))

        def parse_records(response):
            def verify_record(record):
                leaf = (record.proof.leaf.key, record.proof.leaf.value_hash) if record.proof.HasField("leaf") else None
                return model.verify_proof(response.header.state_root, record.key, record.value, record.proof.siblings, leaf)

            return (parse_header(response.header), [(it.key, it.value) for it in response.records], all(map(verify_record, response.records)))

        event = self.call_node(
            "records",
            self.choose_coordinator(rng, 0.3),
            "GetRecords",
            proto.GetRecordsRequest(keys=keys, height=height),
            parse_records,
            height=height,
            keys=keys,
        )
        if event["result"]:
            self.record_commit(event["result"][0])
        time.sleep(0.02)

    def choose_height(self, rng):
        retained = self.options.retained_blocks
        return max(
            self.options.base_height,
            self.committed_height - rng.choice([-2, -1, 0, 0, 1, rng.randrange(20), rng.randrange(retained), rng.randrange(self.committed_height + 1)]),
        )

    def query_result(self, rng, height=None):
        height, is_waiting = height or self.choose_height(rng), not height and rng.random() < 0.3
        request = proto.GetResultRequest(height=height, is_waiting=is_waiting)
        event = self.call_node("result", self.choose_coordinator(rng, 0.3), "GetResult", request, self.parse_result, height=height, is_waiting=is_waiting)
        if event["result"]:
            self.record_commit(event["result"][0])
        time.sleep(0.02)

    def query_replica(self, rng):
        node, height = rng.choice(self.cluster.replicas), self.choose_height(rng)
        if rng.random() < 0.5:

            def parse_root(response):
                root = response.root
                node_hash = model.hash_leaf(root.leaf.key, root.leaf.value_hash) if root.HasField("leaf") else root.internal or model.ZERO
                return (response.version.height, response.version.lineage, node_hash)

            self.call_node("subtree_root", node, "GetSubtreeRoot", proto.GetSubtreeRootRequest(height=height), parse_root, 0.5, height=height)
        else:

            def parse_changes(response):
                return [(*self.parse_result(it.result), model.compute_digest(it.records)) for it in response.blocks[:100]]

            height = max(height, self.options.base_height + 1)
            self.call_node("changes", node, "GetChanges", proto.GetChangesRequest(start_height=height), parse_changes, 0.5, height=height)
        time.sleep(0.04)

    def stream_results(self, rng):
        node, height = self.choose_coordinator(rng), self.choose_height(rng)
        call = self.cluster.get_stub(node).StreamResults(proto.StreamResultsRequest(start_height=height), timeout=3, metadata=self.cluster.metadata)
        event = self.record_event("stream_result", node=node, height=height)
        try:
            for result in itertools.islice(call, 200):
                event.update(end=get_time(), result=self.parse_result(result))
                self.record_commit(event["result"][0])
                event = self.record_event("stream_result", node=node, height=event["height"] + 1, start=event["start"], previous_end=event["end"])
        except grpc.RpcError as error:
            event.update(end=get_time(), error=parse_error(error))
        call.cancel()
        time.sleep(0.3)

    def record_client_error(self, event, error):
        kind = getattr(error, "kind", None) or type(error).__name__
        event.update(end=get_time(), error={"code": None, "kind": kind, "message": str(error), "fields": getattr(error, "fields", None)})

    def stream_with_client(self, rng, lasting_operation=None):
        """Reads 500 blocks with a new Python client, or with `lasting_operation` all blocks until the end or an error."""
        operation, height = (
            lasting_operation or rng.choice(["client_feed", "client_result"]),
            max(self.options.base_height + 1, self.committed_height - rng.randrange(10)),
        )
        with kiroa.Client(self.cluster.client_directory, role="query", history_id=self.cluster.metadata[0][1]) as client:
            event = self.record_event(operation, height=height, history=client.history_id)
            try:
                for it in client.stream_changes(height) if operation == "client_feed" else client.stream_results(height):
                    result = self.parse_client_result(it)
                    if operation == "client_feed":
                        result += (model.compute_records_digest(it.records.items()),)
                    event.update(end=get_time(), result=result)
                    self.record_commit(result[0])
                    if self.is_stopped or (not lasting_operation and event["height"] - height >= 500):
                        break
                    event = self.record_event(operation, height=event["height"] + 1, history=client.history_id)
            except Exception as error:
                self.record_client_error(event, error)

    def run_product_client(self, rng):
        """Submits with the Python client or with `kiroa submit`, which resubmit by themselves."""
        phase = self.phase
        if phase not in ("python-client", "command"):
            return time.sleep(0.05)
        time.sleep(0.1)
        first_height, stream, events = self.committed_height + 1, next(self.identifiers), queue.SimpleQueue()
        block_count = rng.choice([20, self.options.client_blocks])

        for height in range(first_height, first_height + block_count * (phase == "command")):
            self.source.get_block(height)

        def iter_blocks():
            for position, height in enumerate(range(first_height, first_height + block_count)):
                block_hash, block = self.source.get_block(height)
                events.put(
                    self.record_event(
                        "client_submit", client=phase, stream=stream, position=position, height=height, block=block_hash, parent=None, is_interleaved=False
                    )
                )
                yield block
                if phase == "python-client":
                    time.sleep(self.options.block_interval)

        try:
            if phase == "python-client":
                with kiroa.Client(self.cluster.client_directory) as client:
                    blocks = (kiroa.Block(it.height, it.fee_recipient, it.encode_batches()) for it in iter_blocks())
                    for it in client.submit_blocks(blocks, max_pending_blocks=rng.choice([1, 8, 64])):
                        events.get().update(end=get_time(), result=self.parse_client_result(it))
                return
            data = b"KIROABK1" + b"".join(it.encode() for it in iter_blocks())
            flags = rng.choice([[], ["--through-coordinator"]] + [["--interval=10ms"], ["--interval=20ms", "--preload"]] * (self.options.block_interval > 0))
            if rng.random() < self.options.client_crash_share:
                fault = self.record_event("fault", kind="client crash", nodes=["client"])
                with suppress(subprocess.TimeoutExpired):
                    subprocess.run(
                        [KIROA, "submit", "--dir", self.cluster.client_directory, "--blocks=-"], input=data, capture_output=True, timeout=rng.uniform(0.05, 0.5)
                    )
                time.sleep(rng.choice([0, 2]))
                fault["end"] = get_time()
            output = subprocess.run(
                [KIROA, "submit", "--dir", self.cluster.client_directory, "--blocks=-", "--json", *flags], input=data, capture_output=True, timeout=200
            )
            for row in map(json.loads, output.stdout.splitlines()):
                fields = [bytes.fromhex(row[name]) for name in ("block_hash", "state_root", "receipts_root")]
                events.get().update(end=get_time(), result=((row["height"], None, *fields), None))
            if output.returncode:
                raise RuntimeError(f"{flags}: {output.stderr.decode()[-400:]}")
        except Exception as error:
            if not events.empty():
                self.record_client_error(events.get(), error)


def export_base_state(options, rules, snapshot):
    """Commits the blocks up to `options.base_height` in another cluster, exports its state, and returns the headers below that height."""
    source = model.BlockSource(options.seed, options.accounts, options.block_sizes, options.padding_bytes)
    with Cluster(shards=1, account_count=options.accounts, rules=rules) as cluster:
        genesis = parse_header(cluster.find_leader()[1].committed)
        results = cluster.commit_blocks([source.get_block(height)[1] for height in range(1, options.base_height + 1)])
        subprocess.run(
            [KIROA, "snapshot", "export", "--dir", cluster.directory, "--file", snapshot, "--header", snapshot.with_suffix(".json")],
            check=True,
            capture_output=True,
        )
    return [genesis, *(it[0] for it in results[:-1])]


def read_final_chain(load, injector, earlier_headers):
    """Kills every node at once, restarts them, and then reads every committed header."""
    cluster = load.cluster
    with injector.kill_together(random.Random(0), cluster.names, ["current"]):
        pass
    load.record_event("progress", promise="M1/M6", result=bool(wait_until(cluster.is_healthy, 60)), description="after the final restart")
    load.record_event("chain_read")
    with kiroa.Client(cluster.client_directory, timeout=10) as client:
        results = itertools.islice(
            client.stream_results(len(earlier_headers), require_receipts=False), client.get_status().committed.height + 1 - len(earlier_headers)
        )
        return earlier_headers + [load.parse_client_result(it)[0] for it in results]


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(
        seed=1,
        duration=60,
        coordinators=2,
        shards=3,
        partitions=2,
        replicas=3,
        accounts=3000,
        concurrent_faults=3,
        retained_blocks=1024,
        block_interval=0.01,
        padding_bytes=9000,
        triggered_share=0.3,
        long_fault_share=0.08,
        clean_stop_share=0.1,
        client_crash_share=0.0,
        tuning_share=0.0,
        client_blocks=120,
        lasting_share=0.3,
        repair_share=1.0,
        change_share=0.0,
        power_cut_share=0.08,
        spare_share=0.0,
        base_height=0,
        reader_pause=0.0,
        recovery_share=0.0,
        inherent_wait_share=0.0,
        damage_share=0.0,
        rules_height=0,
        thread_pausers=0,
        mixed_tuning_share=0.0,
        zone_share=0.0,
        stale_config_share=0.0,
        max_state_nodes=12,
        timed_fault_share=0.0,
    ).items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    parser.add_argument("--phases", nargs="+", default=PHASES, choices=[*PHASES, "preloaded"])
    parser.add_argument("--faults", nargs="+", default=["kill", "stop", "pause", "cut", "slow"])
    parser.add_argument("--disks", nargs="+", default=["current", "current", "current", "old", "old", "empty", "damaged"])
    parser.add_argument("--changes", nargs="+", default=CHANGES, choices=CHANGES, help="the operator's changes, which --change-share of the episodes have")
    parser.add_argument("--paged", action="store_true", help="the lowest storage.memory_bytes; pass --accounts with 150,000 to 500,000 for each partition")
    parser.add_argument("--volatile-disks", action="store_true", help="slow and hung syncs, and a power loss with most kills; needs `cc`")
    parser.add_argument("--backup", action="store_true", help="run `kiroa backup`, and restore and export during the faults")
    parser.add_argument("--known-bugs-pass", action="store_true", help="exit 0 if each violated rule names a known bug")
    parser.add_argument("--block-sizes", nargs="+", type=int, default=[0, 1, 5, 20, 20, 20, 60, 60, 250])
    parser.add_argument("--batch-sizes", nargs="+", type=int, default=[0, 30, 700, 1000, 1000, 1500], help="for the phase `preloaded`")
    parser.add_argument("--set", action="append", default=[], help="a tuning setting")
    parser.add_argument("--node-option", action="append", default=[])
    parser.add_argument("--proxy", action="store_true", help="route every link through a proxy, for slow links and stalls")
    parser.add_argument("--small-storage", action="store_true", help="frequent checkpoints, log truncation and snapshot transfers")
    parser.add_argument("--unsupplied", action="store_true", help="also submit manifests whose runs nobody uploads")
    parser.add_argument("--default-niceness", action="store_true")
    parser.add_argument("--no-takeovers", dest="takeovers", action="store_false")
    parser.add_argument("--control", dest="has_faults", action="store_false")
    parser.add_argument("--output-directory", help="keeps history.pickle and the node logs")
    return parser.parse_args()


def main():
    options = parse_options()
    options.takeovers &= options.has_faults
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    settings = [
        *NICENESS_SETTINGS * (not options.default_niceness),
        "storage.is_feed_enabled=true",
        "coordinator.min_slice_transactions=8",
        f"storage.retained_block_count={options.retained_blocks}",
        *SMALL_STORAGE * options.small_storage,
        *[f"storage.memory_bytes={MIN_MEMORY_BYTES}"] * options.paged,
        *options.set,
    ]
    settings, rng = dict(it.split("=", 1) for it in settings), random.Random(options.seed)
    tuning = {name: str(rng.choice(values)) for name, values in TUNING_CHOICES.items() if rng.random() < options.tuning_share}
    options.settings = settings | tuning
    print("tuning:", tuning, flush=True)
    settings = [f"{name}={value}" for name, value in options.settings.items()]
    rules = f"1,2@{options.rules_height}" if options.rules_height else "1"
    snapshot = options.base_height and Path(tempfile.mkdtemp(prefix="kiroa-history-")) / "base.snapshot"
    earlier_headers = export_base_state(options, rules, snapshot) if snapshot else []

    def draw_tuning():
        choices = MIXED_TUNING_CHOICES | {"storage.memory_bytes": [MIN_MEMORY_BYTES, 4 << 30] * 2} if options.paged else MIXED_TUNING_CHOICES
        return {name: rng.choice(values) for name, values in choices.items() if rng.random() < options.mixed_tuning_share or name == "storage.memory_bytes"}

    Cluster.draw_tuning = staticmethod(draw_tuning) if options.mixed_tuning_share else None
    Cluster.stale_config_share = options.stale_config_share
    with Cluster(
        options.coordinators,
        options.shards,
        options.partitions,
        options.replicas,
        settings,
        options.accounts,
        options.proxy,
        options.node_option,
        options.output_directory,
        True,
        rules,
        options.volatile_disks,
        snapshot,
    ) as cluster:
        if snapshot:
            shutil.rmtree(snapshot.parent)
        load = Load(cluster, options)
        for height in range(1, options.base_height + 1):
            load.source.get_block(height)
        load.record_commit(parse_header(wait_until(cluster.find_leader, 10)[1].committed))
        load.start_workers()
        injector, backups = FaultInjector(load), options.backup and BackupRecorder(load)
        if options.thread_pausers:
            ThreadPausers(load)
        consensus = "preloaded" in options.phases and PreloadedConsensus(load, injector)
        injector.run_episodes(options.duration)
        load.is_stopped = True
        if consensus:
            consensus.print_coverage()
        deadline = get_time() + 3
        for thread in load.threads:
            thread.join(max(0, deadline - get_time()))
        try:
            chain = read_final_chain(load, injector, earlier_headers)
            if backups:
                backups.restore_final_state(len(chain) - 1)
        except kiroa.KiroaError as error:
            load.record_event("progress", promise="M1/M6", result=False, description=f"cannot read the final chain: {error}")
            chain = None
        events, blocks = [dict(event) for event in list(load.events)], dict(load.source.blocks)
    history = {
        "options": vars(options),
        "events": events,
        "blocks": blocks,
        "chain": chain,
        "known_headers": dict(enumerate(earlier_headers)) | load.headers,
        "header_hashes": set(load.header_hashes),
        "clock_offset": time.time() - get_time(),
    }
    if options.output_directory:
        (Path(options.output_directory) / "history.pickle").write_bytes(pickle.dumps(history))
    return check_history(history)


if __name__ == "__main__":
    try:
        exit_status = main()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        exit_status = 2
    sys.stdout.flush()
    os._exit(exit_status)
