"""The only part of the only base has a bad sector: bad_sector.c makes every read of that file fail with EIO. The backup neither
quarantines nor replaces it, although the cluster is healthy. Its height and age stay current, `restore --list` succeeds, and
no height restores. With --control, the file has a flipped bit instead, and the backup replaces it.
"""

import subprocess
import time
import urllib.request
from pathlib import Path

from local_cluster import BASE_PORT, IS_CONTROL, KIROA, PROCESSES, Workload, create_cluster, format_layout, get_last_line, run_script


def run_case(directory):
    workload, location = Workload(directory, 20), directory / "backup"
    cluster = create_cluster(directory / "cluster", workload.genesis, *format_layout())
    cluster.start_nodes().wait_until_ready().submit_blocks(workload.write_blocks(1, 5))
    cluster.run_command("backup", "--to", location, "--once")
    (part,) = [path for path in (location / "segments").rglob("*") if path.is_file()]
    cluster.submit_blocks(workload.write_blocks(6, 20))
    library = directory / "bad_sector.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("bad_sector.c")], check=True)
    prefix = ["env", f"LD_PRELOAD={library}", f"UNREADABLE_PATH={part.resolve()}"]
    if IS_CONTROL:
        content = bytearray(part.read_bytes())
        content[-1] ^= 1
        part.write_bytes(content)
        prefix = []

    def create_command(*arguments):
        return [*map(str, [*prefix, KIROA, *arguments])]

    def run_command(*arguments):
        result = subprocess.run(create_command(*arguments), capture_output=True, text=True, timeout=60)
        print(f"{arguments[0]} exited with {result.returncode}: {get_last_line(result.stdout + result.stderr)}")
        return result.returncode

    backup, address = ["backup", "--dir", cluster.directory, "--to", location], f"127.0.0.1:{BASE_PORT + 90}"
    for _ in range(2):
        run_command(*backup, "--once")
    command = create_command(*backup, "--log-interval", "500ms", "--metrics-address", address)
    PROCESSES.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    time.sleep(15)
    metrics = urllib.request.urlopen(f"http://{address}/metrics").read().decode().splitlines()
    list_status = run_command("restore", "--from", location, "--list")
    restore_status = run_command("restore", "--from", location, "--dir", directory / "restored")
    samples = [line for line in metrics if not line.startswith("#")]
    return list_status == 0 and restore_status != 0, f"--list exited with {list_status}, restore with {restore_status}; {samples}"


run_script(run_case)
