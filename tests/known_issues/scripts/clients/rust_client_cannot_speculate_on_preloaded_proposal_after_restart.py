"""The Rust client replaces a lost batch by itself, and a state node's restart needs no action for proposals.
Trigger: the shard and the sole replica restart while a preloaded proposal is live, and a child is then speculated.
The control uploads the proposal instead of preloading it. The script builds a Rust program."""

from local_cluster import *
from rust_program import build_program


def run_scenario():
    hosts = ",".join(get_host(index) for index in (1, 2))
    arguments = ["--hosts", hosts, "--shards", 1, "--partitions", 1, "--replicas", 1, "--coordinators", 1]
    with Cluster(arguments, block_count=2, transaction_count=1000) as cluster:
        (cluster.root / "program").mkdir()
        program = build_program("speculation_client", cluster.root / "program")
        cluster.start_nodes()
        command = [program, cluster.client, cluster.root / "blocks.bin", "upload" if IS_CONTROL else "preload"]
        client = cluster.processes["client"] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        if client.stdout.readline() != "ready\n":
            raise SetupError("the first proposal failed")
        cluster.stop_nodes(["shard-0", "state-0-0"])
        cluster.start_nodes(["shard-0", "state-0-0"])
        time.sleep(2)
        run_kiroa("status", "--dir", cluster.client, "--wait", "30s")
        output = client.communicate("\n", timeout=100)[0].strip()
        if client.returncode != 0:
            raise SetupError(f"the program exited with {client.returncode}")
        is_executed = output == f"root {cluster.expected[2]['state_root']}"
        return not is_executed, f"speculate_block of the child: {output}"


run_script(run_scenario)
