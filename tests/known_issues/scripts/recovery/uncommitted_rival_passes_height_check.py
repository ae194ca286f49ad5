"""`recover` and the election keep an acknowledged block that running nodes know. Trigger: the lagging replica has
logged another, never committed block at that height. In the control it has not."""

import os
import shutil
import signal
import time

from cluster_tools import (
    IS_CONTROL,
    Cluster,
    SetupError,
    Workload,
    get_last_line,
    parse_rows,
    run_check,
    run_command,
    wait_until,
    write_block_range,
)

MISSING, RESTORED, LAGGING = "state-0-0", "state-0-1", "state-0-2"


def check_recovery(root):
    workload, rival_workload = Workload(root, 11, 50), Workload(root, 11, 49)
    cluster = Cluster(root / "cluster", partitions=1).create_from_genesis(workload.genesis)
    cluster.start_nodes()
    cluster.wait_until_voting()
    cluster.submit_blocks(workload.write_prefix(10))
    # Height 10 is resubmitted first, so that the stream is open when the two replicas are paused.
    header_length = len(workload.write_prefix(0).read_bytes())
    first_block, rival_block = (
        write_block_range(workload, 10, 10).read_bytes(),
        write_block_range(rival_workload, 11, 11).read_bytes(),
    )
    pipe_path = root / "blocks.pipe"
    os.mkfifo(pipe_path)
    client, read_rows = cluster.start_submit(pipe_path, "--through-coordinator")
    with pipe_path.open("wb", buffering=0) as pipe:
        pipe.write(first_block)
        wait_until(read_rows, "the result of height 10", timeout=10)
        cluster.signal_nodes([MISSING, RESTORED], signal.SIGSTOP)
        pipe.write(b"" if IS_CONTROL else rival_block[header_length:])
        time.sleep(1.5)
        client.kill()
    if len(read_rows()) > 1:
        raise SetupError("the rival block committed")
    cluster.stop_nodes()
    shutil.copytree(cluster.get_data_directory(RESTORED), root / "copy")
    # Both disks are current, so this recovery is safe.
    cluster.start_nodes([name for name in cluster.nodes if name != LAGGING])
    time.sleep(2)
    run_command("recover", "--dir", cluster.directory, "--yes")
    cluster.wait_until_ready()
    acknowledged = parse_rows(cluster.submit_blocks(workload.blocks).stdout)[-1]
    time.sleep(1)
    cluster.stop_nodes([MISSING, RESTORED, *cluster.coordinators])
    shutil.rmtree(cluster.get_data_directory(RESTORED))
    shutil.copytree(root / "copy", cluster.get_data_directory(RESTORED))
    cluster.start_nodes([RESTORED, LAGGING, *cluster.coordinators])
    time.sleep(2)
    recover = run_command("recover", "--dir", cluster.directory, "--yes", is_checked=False)
    print(recover.stdout + get_last_line(recover.stderr))
    if recover.returncode:
        if (
            not IS_CONTROL
            and "no trusted disk" in recover.stderr
            and " 11 "
            not in next(line for line in recover.stdout.splitlines() if line.startswith(LAGGING))
        ):
            raise SetupError(f"{LAGGING} did not log the rival block")
        return 0, "recover refuses"
    if run_command(
        "status", "--dir", cluster.directory, "--wait", "10s", is_checked=False
    ).returncode:
        return 0, "the cluster refuses blocks"
    status = cluster.get_status()
    if status["state_root"] != acknowledged["state_root"]:
        return 1, (
            f"height 11 was acknowledged with root {acknowledged['state_root'][:8]}, but the cluster is ready at "
            f"height {status['committed_height']} with root {status['state_root'][:8]}"
        )
    return 0, "the acknowledged block remains"


run_check(check_recovery)
