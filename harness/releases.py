"""The programs of earlier releases, for upgrade tests."""

import functools
import subprocess
from pathlib import Path

from harness.cluster import ROOT_DIRECTORY


@functools.cache
def get_release_directory(version: str) -> Path:
    """Return the directory with the release's programs. The first call on a machine builds them."""
    command = [str(ROOT_DIRECTORY / "scripts/build-release"), version]
    return Path(subprocess.check_output(command, text=True).strip())
