"""Builds custom_runtime.rs against $KIROA_SOURCE, and runs a cluster of that program.

Set CARGO_TARGET_DIR to reuse the build, whose first run takes a few minutes.
"""

import os
import shutil
import struct
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

import kiroa
import local_cluster


@contextmanager
def start_cluster(**layout):
    source = Path(os.environ["KIROA_SOURCE"]).resolve()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        dependencies = "\n".join(
            f'kiroa-{crate} = {{ path = "{source}/crates/{crate}" }}'
            for crate in ["config", "node", "reference", "types"]
        )
        (directory / "Cargo.toml").write_text(f"""
            [package]
            name = "custom_runtime"
            edition = "2024"
            [[bin]]
            name = "custom_runtime"
            path = "main.rs"
            [dependencies]
            {dependencies}
            tracing-subscriber = "0.3"
            [profile.release]
            panic = "abort"
            opt-level = 2
            [workspace]
        """)
        shutil.copy(source / "Cargo.lock", directory)
        shutil.copy(Path(__file__).with_suffix(".rs"), directory / "main.rs")
        target = Path(os.environ.get("CARGO_TARGET_DIR", directory / "target")).resolve()
        command = ["cargo", "build", "--quiet", "--release", "-j4", "--target-dir", target]
        subprocess.run(command, cwd=directory, check=True)
        program = shutil.copy(target / "release" / "custom_runtime", directory)
        with local_cluster.Cluster(program=program, **layout) as cluster:
            yield cluster


def create_block(height, transaction_count, key_count, cost_microseconds=0):
    """Returns a block of independent transactions, each of which writes `key_count` keys."""
    transactions = [
        struct.pack("<III", index * key_count, key_count, cost_microseconds)
        for index in range(transaction_count)
    ]
    return kiroa.Block.from_transactions(height, bytes(32), transactions)
