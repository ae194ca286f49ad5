"""The manual's command that copies a change to the hosts."""

import os
import re
import subprocess

from support import REPOSITORY, run_command

HOSTS = "127.0.0.2,127.0.0.3,127.0.0.4"


def test_publication_copies_a_revocation_that_keeps_the_size_and_time_of_its_file(dense, tmp_path):
    section = (REPOSITORY / "docs/operations.md").read_text().split("\n## Publish a change")[1]
    arguments = re.search(r"rsync (.*) \$host:", section)[1].replace("--chown kiroa:", "").split()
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
