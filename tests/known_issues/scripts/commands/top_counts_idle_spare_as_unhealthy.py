"""`kiroa top` counts a running spare as an unhealthy node, so a cluster with a spare never shows all nodes as healthy.
With --control, there is no spare.
"""

import fcntl
import pty
import re
import select
import struct
import termios

from local_devnet import *


def read_screen(fixture):
    """Returns the text of the first seconds of `kiroa top`."""
    master, terminal = pty.openpty()
    fcntl.ioctl(terminal, termios.TIOCSWINSZ, struct.pack("HHHH", 40, 160, 0, 0))
    process = subprocess.Popen([PROGRAM, "top", "--dir", "network"], cwd=fixture.root, stdin=terminal, stdout=terminal, stderr=terminal, start_new_session=True)
    fixture.processes.append(process)
    output, deadline = b"", time.monotonic() + 3
    while time.monotonic() < deadline:
        if select.select([master], [], [], 0.1)[0]:
            output += os.read(master, 65536)
    return re.sub(r"\x1b\[[0-9;?]*[a-zA-Z]", " ", output.decode(errors="replace"))


def check_behaviour(fixture):
    fixture.run_command("init", "--dir", "network", "--genesis", "genesis.json", *LAYOUT_FLAGS, "--replicas", 3)
    if not IS_CONTROL:
        fixture.run_command("cluster", "--dir", "network", "add-spare", 0, "--host", "127.0.0.1")
    fixture.start_cluster("network")
    fixture.run_command("cluster", "--dir", "network", "wait")
    time.sleep(3)
    match = re.search(r"(\d+)\s+of\s+(\d+)\s+nodes\s+healthy", read_screen(fixture))
    require(match, "`kiroa top` shows no count of healthy nodes")
    return match[1] == match[2], f"`kiroa top` shows {match[1]} of {match[2]} nodes healthy"


run_script(check_behaviour)
