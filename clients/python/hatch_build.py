"""Generates the protobuf modules in `kiravale.v1` when a wheel is built."""

import subprocess
import sys
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class ProtobufBuildHook(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        root = Path(self.root)
        sources = [str(path.relative_to(root)) for path in root.glob("proto/kiravale/v1/*.proto")]
        command = [sys.executable, "-m", "grpc_tools.protoc", "--proto_path=proto"]
        subprocess.run(
            [*command, "--python_out=src", "--pyi_out=src", *sources], cwd=root, check=True
        )
