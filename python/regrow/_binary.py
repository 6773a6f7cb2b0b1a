"""Finds the `regrow` command that came with this package."""

import os
import shutil
from importlib import metadata
from pathlib import Path

from . import _native
from .errors import Failed


def find() -> Path:
    """The native binary. One of the same build as this package goes before any on the `PATH`."""
    # In a checkout, the native module is a link into cargo's folder.
    places = [Path(_native.__file__).resolve().with_name("regrow")]
    packages = Path(__file__).parent.parent
    for installed in metadata.distributions(name="regrow", path=[str(packages)]):
        places += [Path(file.locate()) for file in installed.files or [] if file.name == "regrow"]
    # Where `pip install --target` puts it, whatever its record says.
    places.append(packages / "bin/regrow")
    places += map(Path, filter(None, [shutil.which("regrow")]))
    for place in places:
        if place.is_file() and os.access(place, os.X_OK):
            return place.resolve()
    raise Failed("the `regrow` command is missing; install this package again")
