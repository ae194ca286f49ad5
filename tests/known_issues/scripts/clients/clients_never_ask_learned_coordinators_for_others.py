"""docs/operations.md: a client with an old bundle "learns of new coordinators from any node that it reaches".
Trigger: every node of its bundle is replaced, and it reaches a standby that it has learned of, while a later coordinator
leads. In the control, the shard keeps its address."""

import kiroa
from local_cluster import *

TIMEOUT_SECONDS = 15


def apply_changes(cluster, *changes):
    for arguments in changes:
        cluster.change_cluster(*arguments)
        cluster.publish_change()
        for name, address in cluster.read_nodes().items():
            if cluster.node_hosts.get(name) != address["host"]:
                cluster.stop_nodes([name])
                cluster.start_node(name)
        cluster.complete_change()


def run_scenario():
    hosts, new_host = f"{get_host(1)},{get_host(2)}", get_host(3)
    with Cluster(["--hosts", hosts, "--shards", 1, "--partitions", 1, "--replicas", 1, "--coordinators", 1]) as cluster:
        old_bundle = shutil.copytree(cluster.client, cluster.root / "old-bundle")
        cluster.start_nodes()
        client = kiroa.Client(old_bundle, timeout=TIMEOUT_SECONDS)
        arguments = ["submit", "--dir", old_bundle, "--blocks", "-", "--json", "--timeout", f"{TIMEOUT_SECONDS}s"]
        submitter = cluster.start_process("submit", arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        submitter.stdin.write(BLOCK_FILE_MAGIC)

        def list_errors(height):
            submitter.stdin.write(cluster.blocks[height])
            errors = []
            try:
                client.get_config()
            except kiroa.KiroaError as error:
                errors.append(f"Python: {error}")
            if not submitter.stdout.readline():
                errors.append(f"kiroa submit: {get_last_line(cluster.read_log('submit'))}")
            return errors

        add_coordinator = ["add", "coordinator", "--host", new_host]
        errors = list_errors(1)
        apply_changes(cluster, add_coordinator, ["remove", "coordinator-0"])
        cluster.processes["coordinator-0"].wait(30)
        errors += list_errors(2)
        apply_changes(cluster, ["move", "state-0-0", "--host", new_host])
        cluster.processes["state-0-0"].wait(30)
        if not IS_CONTROL:
            apply_changes(cluster, ["move", "shard-0", "--host", new_host])
        if errors := errors + list_errors(3):
            raise SetupError(errors)
        apply_changes(cluster, add_coordinator)
        cluster.stop_nodes(["coordinator-1"], signal.SIGTERM)
        run_kiroa("status", "--dir", cluster.client, "--wait", "30s")
        cluster.start_node("coordinator-1")
        cluster.complete_change()
        errors = list_errors(4)
        client.close()
        if errors and cluster.get_status()["epoch"] & 0xFFFF != 2:
            raise SetupError("coordinator-2 does not lead")
        return bool(errors), "; ".join(errors) or "both clients found the leader"


run_script(run_scenario)
