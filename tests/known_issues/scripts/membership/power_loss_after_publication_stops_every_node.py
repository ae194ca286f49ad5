"""The hosts lose power just after the rsync of "Publish a change", which syncs nothing. On a file system that does not flush a file
before its rename (ext4 with noauto_da_alloc), cluster.toml is then empty, and every node exits with status 78.
The control runs `sync` after the rsync. --default-mount leaves out that option. It needs root, a loop device, rsync and mkfs.ext4."""

import fcntl
import os
import re
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

from bundle_cluster import IS_CONTROL, Cluster, get_host, get_last_line, run_kiroa, run_script

EXT4_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_FLUSH = 0x8004587D, 2
MOUNT_OPTIONS = "loop" if "--default-mount" in sys.argv else "loop,noauto_da_alloc"


def run_command(*arguments, **options):
    subprocess.run(list(map(str, arguments)), check=True, **options)


def has_documented_sync():
    """Returns whether the commands of "Publish a change" sync the copied files."""
    section = Path(os.environ["KIROA_SOURCE"], "docs/operations.md").read_text().split("## Publish a change")[1]
    return bool(re.search(r"\bf?sync\b", section.split("```")[1]))


def sync_unrelated_file(directory):
    """Commits the journal, as any fsync of a replica can."""
    with (directory / "unrelated").open("w") as file:
        os.fsync(file.fileno())


def shut_down_file_system(mount_point):
    descriptor = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_FLUSH))
    os.close(descriptor)


def run_scenario():
    hosts = list(map(get_host, (1, 2, 3)))
    with Cluster(["--hosts", ",".join(hosts), "--partitions", 1, "--replicas", 3, "--shards", 3, "--coordinators", 2]) as cluster:
        image, mount_point = cluster.root / "disk.img", cluster.root / "hosts"
        run_command("truncate", "--size", "1G", image)
        run_command("mkfs.ext4", "-q", "-d", mount_point, image)
        run_command("mount", "-o", MOUNT_OPTIONS, image, mount_point)
        try:
            cluster.start_nodes()
            cluster.commit_blocks(1, 10)
            run_kiroa("credentials", "--dir", cluster.directory, "add", "backup", "--role", "backup")
            # A node syncs the files at its next reload, within 250 ms. The pause keeps the power loss inside that window.
            cluster.signal_nodes(cluster.processes, signal.SIGSTOP)
            for host in hosts:
                run_command(
                    "rsync",
                    "-a",
                    "--checksum",
                    "--delete",
                    "cluster.toml",
                    "credentials",
                    "systemd",
                    f"{mount_point / host}/",
                    cwd=cluster.directory / "bundles/hosts" / host,
                )
            if IS_CONTROL or has_documented_sync():
                run_command("sync", "--file-system", mount_point)
            sync_unrelated_file(mount_point)
            shut_down_file_system(mount_point)
            cluster.stop_nodes(cluster.processes)
            run_command("umount", mount_point)
            run_command("mount", "-o", MOUNT_OPTIONS, image, mount_point)
            sizes = [(mount_point / host / "cluster.toml").stat().st_size for host in hosts]
            cluster.start_nodes()
            time.sleep(2)
            exit_statuses = [process.returncode for process in cluster.processes.values() if process.poll() is not None]
            if not exit_statuses:
                cluster.commit_blocks(11, 20)
                return False, f"cluster.toml has {sizes} bytes, and blocks commit"
            error = get_last_line(cluster.read_log("state-0-0")).replace(str(mount_point), "")
            cluster.publish_change()
            cluster.start_nodes()
            cluster.commit_blocks(1, 20)
            return True, f"cluster.toml has {sizes} bytes, and the nodes exited with {exit_statuses}; a new publication repaired that: {error[:160]}"
        finally:
            cluster.stop_nodes(cluster.processes)
            subprocess.run(["umount", mount_point])


run_script(run_scenario)
