"""A client that has the current cluster.toml, but found its leader before the host was restored, gets another block
acknowledged at a committed height. It is a standby submitter: it has only asked for the status.
The default is the Python client. --rust uses `kiroa submit` on a pipe.
With --control, the client is opened after the restore.
"""

import os
import shutil
import sys
import time

from bundle_cluster import BLOCK_FILE_MAGIC, IS_CONTROL, Cluster, get_host, get_last_line, parse_rows, run_script

FIRST_HOST = get_host(1)


def open_python_client(cluster):
    import kiroa

    client = kiroa.Client(cluster.client, timeout=10)
    if not IS_CONTROL:
        client.wait_until_ready()

    def submit_block(encoded_block):
        try:
            (block,) = kiroa.read_block_file(cluster.write_blocks([encoded_block]))
            return True, f"acknowledged at height {client.submit_block(block).header.height}"
        except kiroa.KiroaError as error:
            return False, str(error)

    return submit_block


def open_rust_client(cluster):
    read_descriptor, write_descriptor = os.pipe()
    arguments = ["submit", "--dir", cluster.client, "--blocks", "/dev/stdin", "--json", "--timeout", "10s"]
    process = cluster.start_process("submit", arguments, stdin=read_descriptor)
    os.write(write_descriptor, BLOCK_FILE_MAGIC)
    time.sleep(1)

    def submit_block(encoded_block):
        os.write(write_descriptor, encoded_block)
        os.close(write_descriptor)
        process.wait(40)
        output = cluster.read_log("submit")
        return bool(parse_rows(output)), get_last_line(output)

    return submit_block


def run_scenario():
    open_client = open_rust_client if "--rust" in sys.argv else open_python_client
    with Cluster(["--hosts", FIRST_HOST, "--shards", 2, "--partitions", 1, "--replicas", 1]) as cluster:
        host_directory, host_copy = cluster.get_host_directory(FIRST_HOST), cluster.root / "host-copy"
        cluster.start_nodes()
        cluster.commit_blocks(1, 10)
        cluster.stop_nodes(cluster.processes)
        shutil.copytree(host_directory, host_copy)
        cluster.start_nodes()
        added_replicas = cluster.change_cluster("set-replicas", 3, "--hosts", ",".join(map(get_host, (1, 2, 3))))
        cluster.publish_change()
        cluster.start_nodes(added_replicas)
        cluster.complete_change()
        assert cluster.read_config(cluster.client)["min_tolerance"] == 1
        submit_block = None if IS_CONTROL else open_client(cluster)
        cluster.commit_blocks(11, 30)

        cluster.stop_nodes(cluster.list_host_nodes(FIRST_HOST))
        shutil.rmtree(host_directory)
        shutil.copytree(host_copy, host_directory)
        cluster.start_nodes(cluster.list_host_nodes(FIRST_HOST))
        time.sleep(5)
        submit_block = submit_block or open_client(cluster)
        is_acknowledged, detail = submit_block(cluster.blocks[11][:40] + cluster.blocks[12][40:])
        return is_acknowledged, f"another block at height 11 of 30: {detail}"


run_script(run_scenario)
