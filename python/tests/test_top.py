"""`kiroa top` on a terminal."""

import os
import pty
import re
import select
import subprocess
import termios

from support import PROGRAM, run_command, wait_until


def read_node_count(directory):
    """Returns the first count of healthy nodes that a new `kiroa top` draws, if it has one."""
    controller, terminal = pty.openpty()
    termios.tcsetwinsize(terminal, (40, 160))
    command = [PROGRAM, "top", "--dir", directory]
    streams = {"stdin": terminal, "stdout": terminal, "stderr": terminal}
    process, chunks = subprocess.Popen(command, start_new_session=True, **streams), []

    def decode_screen():
        while select.select([controller], [], [], 0)[0]:
            chunks.append(os.read(controller, 65536))
        return re.sub(r"(\x1b\[[0-9;?]*[a-zA-Z]|\s)+", " ", b"".join(chunks).decode("latin-1"))

    try:
        wait_until("top has a status", lambda: "healthy" in decode_screen())
        return re.findall(r"\d+ of \d+ nodes healthy", decode_screen())[:1]
    finally:
        process.kill()
        process.wait()
        os.close(controller)
        os.close(terminal)


def test_top_counts_an_idle_spare_as_healthy(create_cluster, dense):
    cluster = create_cluster("--shards 1 --partitions 1 --replicas 3", dense.genesis_path)
    run_command("cluster", "--dir", cluster.directory, "add-spare", 0, "--host", "127.0.0.1")
    nodes = [*cluster.nodes, "state-0-3"]
    for node in nodes:
        cluster.start_node(node)
    run_command("status", "--dir", cluster.directory, "--wait", "120s")
    expected = [f"{len(nodes)} of {len(nodes)} nodes healthy"]
    wait_until("every node is healthy", lambda: read_node_count(cluster.directory) == expected)
