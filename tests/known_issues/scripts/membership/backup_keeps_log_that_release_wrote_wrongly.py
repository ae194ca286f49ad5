"""After a split, the backup of 71430b70 ($KIROA_PREVIOUS_PROGRAM) reads the parent state-1-0 as child partition 1, and logs blocks
without some of their changes. The parent is cut off from the other nodes, so it has not exited. This build continues that backup,
succeeds, and lists a latest height that does not restore. With --control, the parent is not cut off.
"""

import os
import time

import bundle_cluster
import grpc
from bundle_cluster import IS_CONTROL, Cluster, get_host, get_last_line, run_kiroa, run_script

CURRENT_PROGRAM, PREVIOUS_PROGRAM = bundle_cluster.KIROA, os.environ["KIROA_PREVIOUS_PROGRAM"]
PARENT = "state-1-0"


def cut_off_node(cluster, name):
    """Calls `SetFaults`, so that `name` exchanges no message with any other node. Clients still reach it."""
    address, path = cluster.read_nodes()[name], cluster.client / "credentials"
    credentials = grpc.ssl_channel_credentials(*((path / file).read_bytes() for file in ("ca.crt", "admin.key", "admin.crt")))
    options = [("grpc.ssl_target_name_override", f"{name}.node.kiroa"), ("grpc.enable_http_proxy", 0)]
    peers = [peer.encode() for peer in cluster.read_nodes() if peer != name]
    request = b"".join(bytes([tag, len(peer)]) + peer for tag in (0x0A, 0x12) for peer in peers)
    with grpc.secure_channel(f"{address['host']}:{address['port']}", credentials, options) as channel:
        channel.unary_unary("/kiroa.v1.Admin/SetFaults")(request, timeout=10)


def run_scenario():
    bundle_cluster.KIROA = PREVIOUS_PROGRAM
    with Cluster(["--hosts", ",".join(map(get_host, (2, 3, 4))), "--shards", 2, "--partitions", 2], block_count=130) as cluster:
        run_kiroa("credentials", "--dir", cluster.directory, "add", "backup", "--role", "backup")
        location = cluster.root / "backup"
        backup_arguments = ["backup", "--dir", cluster.directory / "bundles/clients/backup", "--to", location, "--once"]
        cluster.node_arguments = ["--enable-fault-control"]
        cluster.publish_change()
        cluster.start_nodes()
        cluster.complete_change()
        cluster.commit_blocks(1, 10)
        run_kiroa(*backup_arguments)
        cluster.commit_blocks(11, 20)
        time.sleep(0.3)
        if not IS_CONTROL:
            cut_off_node(cluster, PARENT)
        # A child does not know its roots at heights that are over 64 blocks old when it copies them.
        cluster.commit_blocks(21, 100)
        children = cluster.change_cluster("split", "--partitions", 4)
        cluster.publish_change()
        if not IS_CONTROL:
            time.sleep(0.4)
            cut_off_node(cluster, PARENT)
        cluster.start_nodes(children)
        cluster.wait_for_standing(children, "voting")
        cluster.commit_blocks(101, 110)
        run_kiroa(*backup_arguments)
        cluster.complete_change()
        cluster.commit_blocks(111, 130)
        bundle_cluster.KIROA = CURRENT_PROGRAM
        run_kiroa(*backup_arguments)
        heights = run_kiroa("restore", "--from", location, "--list").stdout.partition("\n")[0]
        result = run_kiroa("restore", "--from", location, "--dir", cluster.root / "restored", is_checked=False)
        return result.returncode != 0, f"the list has {heights}; restore exited with {result.returncode}: {get_last_line(result.stderr)}"


run_script(run_scenario)
