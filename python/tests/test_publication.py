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
    sizes = []
    for change in ["rotate query", "revoke --previous query"] * 2:
        run_command("credentials", "--dir", directory, *change.split())
        # As after several changes within one second.
        os.utime(bundle / "cluster.toml", (0, 0))
        subprocess.run(["rsync", *arguments, host_directory], cwd=bundle, check=True)
        published = (host_directory / "cluster.toml").read_text()
        assert published == (bundle / "cluster.toml").read_text()
        sizes.append(len(published))
    assert sizes[-1] == sizes[-2], "rsync would copy the file because of its size"
