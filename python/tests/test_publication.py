"""The manual's command that copies a change to the hosts."""

import fcntl
import os
import re
import struct
import subprocess

import pytest
from support import REPOSITORY, run_command

HOSTS = "127.0.0.2,127.0.0.3,127.0.0.4"
EXT4_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_FLUSH = 0x8004587D, 2


def read_rsync_arguments():
    section = (REPOSITORY / "docs/operations.md").read_text().split("\n## Publish a change")[1]
    return re.search(r"rsync (.*) \$host:", section)[1].replace("--chown kiroa:", "").split()


def test_publication_copies_a_revocation_that_keeps_the_size_and_time_of_its_file(dense, tmp_path):
    arguments = read_rsync_arguments()
    directory, host_directory = tmp_path / "cluster", tmp_path / "host"
    run_command("init", "--dir", directory, "--genesis", dense.genesis_path, "--hosts", HOSTS)
    bundle = directory / "bundles/hosts/127.0.0.2"
    source_path, published_path = bundle / "cluster.toml", host_directory / "cluster.toml"
    subprocess.run(["rsync", *arguments, host_directory], cwd=bundle, check=True)
    for change in ["rotate query", "revoke --previous query"] * 2:
        run_command("credentials", "--dir", directory, *change.split())
        # As after changes within one second whose key fingerprints have equally many digits.
        os.truncate(published_path, source_path.stat().st_size)
        for path in (source_path, published_path):
            os.utime(path, (0, 0))
        subprocess.run(["rsync", *arguments, host_directory], cwd=bundle, check=True)
        assert published_path.read_text() == source_path.read_text()


def cut_power(mount_point):
    """Commits the journal, as any fsync does, and then discards all unwritten data."""
    with (mount_point / "unrelated").open("w") as file:
        os.fsync(file.fileno())
        fcntl.ioctl(file, EXT4_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_FLUSH))


def test_power_loss_after_a_publication_leaves_whole_files(dense, tmp_path, resources):
    directory, image, host_directory = (tmp_path / it for it in ("cluster", "image", "host"))
    run_command("init", "--dir", directory, "--genesis", dense.genesis_path, "--hosts", HOSTS)
    bundle = directory / "bundles/hosts/127.0.0.2"
    host_directory.mkdir()
    # With this option, ext4 does not flush a file before its rename.
    mount_command = f"mount -o loop,noauto_da_alloc {image} {host_directory}"
    script = f"mkfs.ext4 -q -d {bundle} {image} 64M && {mount_command}"
    if subprocess.run(script, shell=True, check=False).returncode != 0:
        pytest.skip("it needs mkfs.ext4, and the permission to mount a loop device")
    resources.callback(subprocess.run, ["umount", host_directory], check=True)
    run_command("credentials", "--dir", directory, "rotate", "--all")
    subprocess.run(["rsync", *read_rsync_arguments(), host_directory], cwd=bundle, check=True)
    cut_power(host_directory)
    # Another mount namespace may keep the shut-down file system of the first image alive.
    script = f"umount {host_directory} && cp {image} {image}.2 && mv {image}.2 {image}"
    subprocess.run(f"{script} && {mount_command}", shell=True, check=True)
    for path in [bundle / "cluster.toml", *bundle.glob("credentials/*")]:
        assert (host_directory / path.relative_to(bundle)).read_bytes() == path.read_bytes()
