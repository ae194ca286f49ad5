"""Submits adversarial blocks of rules 1 and 2 in random forms and cuts, with proposals, checks and faults, and compares every answer with `kiroa reference`.

Usage: check_rules_2_forms.py SEED [--control]
"""

import json
import random
import signal
import subprocess
import sys
import threading
import time

from cluster_fixture import BASE_PORT, KIROA, Cluster, get_error_kind, grpc, kiroa, proto, run_scenario
from kiroa._block import encode_batch

SEED = int(sys.argv[1])
DURATION_S = 30


class WorkloadCluster(Cluster):
    def __enter__(self):
        return self


def cut_block(rng, block, addresses):
    transactions = list(block.iter_transactions())[: rng.choice([10**9] * 30 + [0])]
    cuts = sorted(rng.randint(0, len(transactions)) for _ in range(rng.choice([1, 2, 3, 8, 8, 30, 256]) - 1))
    batches = [encode_batch(transactions[start:end]) for start, end in zip([0, *cuts], [*cuts, len(transactions)])]
    return kiroa.Block(block.height, rng.choice([block.fee_recipient, rng.choice(addresses)]), batches)


def check_results(is_control):
    rng = random.Random(SEED)
    rules, shard_count, overlap = rng.choice(["2", "1,2@40", "1,2@7"]), rng.choice([1, 2, 3, 5]), rng.choice(["lookback", "lookback", "windows", "none"])
    flags = [
        f"--shards={shard_count}",
        f"--partitions={rng.choice([1, 2, 4])}",
        f"--replicas={rng.choice([1, 3])}",
        "--coordinators=1",
        f"--rules={rules}",
        f"--set=coordinator.overlap={overlap}",
        f"--set=coordinator.max_hops={rng.choice([1, 3, 254])}",
        "--set=coordinator.min_slice_transactions=4",
    ]
    print(flags, flush=True)
    with WorkloadCluster() as cluster:
        genesis, path = cluster.root / "genesis.json", cluster.root / "blocks.bin"
        subprocess.run(
            [
                KIROA,
                "generate",
                "--genesis",
                genesis,
                "--blocks",
                path,
                "--workload=adversarial",
                f"--rules={rules}",
                f"--seed={SEED}",
                "--block-count=300",
                f"--transactions={rng.choice([30, 300, 1500])}",
                "--accounts=2000",
                "--signers=200",
            ],
            check=True,
            capture_output=True,
        )
        blocks = list(kiroa.read_block_file(path))
        addresses = [it[34:66] for it in blocks[0].iter_transactions() if len(it) > 100]
        blocks = [cut_block(rng, it, addresses) for it in blocks]
        path.unlink()
        kiroa.write_block_file(path, blocks)
        output = subprocess.run(
            [KIROA, "reference", "--genesis", genesis, "--blocks", path, f"--rules={rules}", "--json"], check=True, capture_output=True
        ).stdout
        expected = {it["height"]: it for it in map(json.loads, output.splitlines())}
        cluster.run_command("init", "--genesis", genesis, f"--base-port={BASE_PORT}", *flags)
        node_flags = rng.choice([[], ["--inject-tail-delay=200ms", "--inject-tail-probability=0.002"]])
        for name in cluster.list_nodes():
            cluster.start_node(name, *node_flags)
        cluster.client = kiroa.Client(cluster.directory)
        cluster.client.wait_until_ready()
        coordinator, shards = cluster.get_stub("coordinator-0"), [cluster.get_stub(f"shard-{it}") for it in range(shard_count)]
        violations, errors, deadline, header = [], {}, time.monotonic() + DURATION_S, coordinator.GetStatus(proto.GetStatusRequest()).committed

        def inject_faults(rng=random.Random(SEED)):
            while time.monotonic() < deadline and not is_control:
                time.sleep(rng.uniform(0.3, 2))
                name = rng.choice([it for it in cluster.processes if it.startswith(rng.choice(["shard", "shard", "s"]))])
                if cluster.processes[name].poll() is not None:
                    return
                if rng.random() < 0.5:
                    cluster.stop_nodes([name])
                    cluster.start_node(name, *node_flags)
                else:
                    cluster.processes[name].send_signal(signal.SIGSTOP)
                    time.sleep(rng.choice([0.05, 0.2, 0.8]))
                    cluster.processes[name].send_signal(signal.SIGCONT)

        def create_content(block, is_encoded):
            try:
                if not is_encoded and rng.random() < 0.7:
                    references = []
                    for batch in block.batches:
                        shard = rng.randrange(shard_count)
                        response = shards[shard].PreloadBatch(proto.PreloadBatchRequest(batch=batch), timeout=0.2)
                        references.append(proto.BatchReference(digest=response.digest, transaction_count=response.transaction_count, shard=shard))
                    return proto.Block(preloaded=proto.PreloadedBlock(height=block.height, fee_recipient=block.fee_recipient, batches=references))
            except grpc.RpcError:
                pass
            return proto.Block(encoded=block.encode())

        def compare_result(result, operation):
            row = expected[result.header.version.height]
            if (result.header.state_root.hex(), result.header.receipts_root.hex()) != (row["state_root"], row["receipts_root"]):
                violations.append(f"{operation} of height {row['height']} has another root")

        injector, is_encoded, committed_at, longest_gap_s = threading.Thread(target=inject_faults), False, time.monotonic(), 0
        injector.start()
        while header.version.height < len(blocks) and time.monotonic() < deadline + 10 * is_encoded and not violations:
            pending = blocks[header.version.height :][: rng.choice([1, 4, 12, 30])]
            try:
                if rng.random() < 0.3 and not is_encoded:
                    version = header.version
                    for block in pending[:8]:
                        transactions = list(block.iter_transactions())[:100]
                        check = coordinator.CheckTransactions(
                            proto.CheckTransactionsRequest(transactions=transactions, parent=version, fee_recipient=block.fee_recipient), timeout=6
                        )
                        result = coordinator.Speculate(proto.SpeculateRequest(block=create_content(block, False), parent_lineage=version.lineage), timeout=6)
                        compare_result(result, "a proposal")
                        if bytes(it.status for it in check.results) != result.receipts[:100]:
                            violations.append(f"the check of height {block.height} has other statuses")
                        version = result.header.version
                    results = [coordinator.Finalize(proto.FinalizeRequest(version=version), timeout=6)]
                else:
                    requests = [proto.SubmitRequest(block=create_content(it, is_encoded), acknowledged_height=header.version.height) for it in pending]
                    committed_at = time.monotonic() if not is_encoded else committed_at
                    results = coordinator.SubmitBlocks(iter(requests), timeout=20)
                for result in results:
                    compare_result(result, "the commit")
                    header, longest_gap_s, committed_at = result.header, max(longest_gap_s, time.monotonic() - committed_at), time.monotonic()
                is_encoded = False
            except grpc.RpcError as error:
                kind, is_encoded = get_error_kind(error), True
                errors[kind] = errors.get(kind, 0) + 1
                time.sleep(0.05)
        deadline = 0
        injector.join()
        violations += [f"{name} exited: {cluster.read_log(name)[-500:]}" for name, it in cluster.processes.items() if it.poll() is not None]
        violations += [f"no commit for 9 s: {cluster.run_command('status', is_checked=False)}"] * (time.monotonic() - committed_at > 9)
        violations += [kind for kind in ("divergence", "invalid_request", "stale_partition", "not_retained") if kind in errors]
        return bool(violations), f"{header.version.height} blocks, longest gap {longest_gap_s:.1f} s, errors {errors}, violations {violations}"


run_scenario(check_results)
