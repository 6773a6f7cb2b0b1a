"""Puts the native module and the `regrow` command into the wheel."""

import os
import subprocess
import sysconfig
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class NativeParts(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        root = Path(self.root)
        # The same build as everyone's, so whatever is in target/ is reused, RocksDB above all.
        subprocess.run([root / "dev", "build"], check=True)
        built = root / "target/release"
        platform = sysconfig.get_platform().replace("-", "_")
        build_data.update(pure_python=False, tag=f"cp311-abi3-{platform}")
        build_data["shared_scripts"][os.fspath(built / "regrow")] = "regrow"
        # An editable install uses the link to it that `./dev build` leaves in python/regrow.
        if version != "editable":
            module = os.fspath(built / "libregrow_python.so")
            build_data["force_include"][module] = "regrow/_native.abi3.so"
