"""Generates `kiroa.v1` from the repository's only copy of kiroa.proto."""

import subprocess
import sys
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class ProtobufHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        root = Path(self.root)
        if (root / "PKG-INFO").exists():
            return  # A source distribution already contains the generated files.
        outputs = [f"--{kind}_out=src" for kind in ("python", "grpc_python", "mypy", "mypy_grpc")]
        arguments = ["-I../crates/api/proto", *outputs, "kiroa/v1/kiroa.proto"]
        subprocess.run(
            [sys.executable, "-m", "grpc_tools.protoc", *arguments], cwd=root, check=True
        )
        (root / "src/kiroa/v1/__init__.py").touch()
