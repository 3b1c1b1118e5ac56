"""A private tocsin-loader, for agents whose `command` services have data_path = "kernel"."""

import contextlib
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from unittest import mock

from harness.cluster import BINARY_DIRECTORY, wait_until

LIBRARY_DIRECTORY = Path("/usr/lib/x86_64-linux-gnu")
TLS_LIBRARY_NAMES = ["libssl.so.3", "libgnutls.so.30"]


def find_own_cgroup() -> Path:
    mounts = [line.split() for line in Path("/proc/self/mounts").read_text().splitlines()]
    mount_directory = next(fields[1] for fields in mounts if fields[2] == "cgroup2")
    return Path(mount_directory + Path("/proc/self/cgroup").read_text().split("0::")[1].strip())


def remove_cgroup(cgroup: Path) -> None:
    (cgroup / "cgroup.kill").write_text("1")
    wait_until(lambda: "populated 0" in (cgroup / "cgroup.events").read_text())
    for directory, _, _ in os.walk(cgroup, topdown=False):
        os.rmdir(directory)


@contextlib.contextmanager
def run_loader(directory: Path, wrapper: Sequence[str] = ()) -> Iterator[str]:
    """Yield the line that a host's configuration needs before its first table. Requires root.

    Meanwhile this process is in a new cgroup. The processes that it starts there end afterwards.
    They load private copies of the TLS libraries, and the loader probes no other file.
    """
    socket_path = directory / "loader/loader.sock"
    loader = [str(BINARY_DIRECTORY / "tocsin-loader"), "--socket", str(socket_path)]
    cgroup = find_own_cgroup() / f"tocsin-harness-{os.getpid()}"
    library_directory = directory / "libraries"
    library_directory.mkdir()
    for name in TLS_LIBRARY_NAMES:
        shutil.copy(LIBRARY_DIRECTORY / name, library_directory)
    with contextlib.ExitStack() as stack:
        (cgroup / "processes").mkdir(parents=True)
        stack.callback(remove_cgroup, cgroup)
        stack.callback(lambda: subprocess.run([*loader, "--detach-all"], stdout=sys.stderr))
        command = ["setpriv", "--pdeathsig=KILL", *wrapper, *loader, "--cgroup-root", str(cgroup)]
        environment = os.environ | {"TOCSIN_PROBE_DIRECTORY": str(library_directory)}
        process = subprocess.Popen(command, env=environment, stdout=sys.stderr)
        stack.callback(stack.enter_context(process).terminate)
        stack.enter_context(mock.patch.dict(os.environ, LD_LIBRARY_PATH=str(library_directory)))
        wait_until(socket_path.exists)
        (cgroup / "processes/cgroup.procs").write_text("0")
        stack.callback((cgroup.parent / "cgroup.procs").write_text, "0")
        yield f'\nloader_socket = "{socket_path}"\n'
