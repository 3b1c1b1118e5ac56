"""Runs the toy `documents` on either data path: the C original, or a port from data/effects."""

import contextlib
import functools
import os
import shutil
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.cluster import ROOT_DIRECTORY, TIMEOUT_SECONDS, TOY_DIRECTORY, Cluster
from tests.system.attached_fleet import create_attached_fleet
from toys import load_toys
from toys.services.documents.traffic import build_library, build_request

SOURCE_DIRECTORY = Path(__file__).parent / "data/effects"
TOYS = {
    toy.alert_type: toy
    for name, toy in load_toys("toys.services").items()
    if name.startswith("documents")
}
DIRECTORY_NAMES = ["uploads/drafts", "exports/drafts", "reports", "plugins", "outside"]


def build_command(language: str, output_directory: Path, is_patched: bool = False) -> list[Any]:
    if language == "c":
        return [TOY_DIRECTORY / ("documentsd-patched" if is_patched else "documentsd"), "{port}"]
    program_path = output_directory / "documentsd"
    if language == "musl":
        sources = ["services/documents/main.c", "services/line_server.c", "common/toy.c"]
        options = ["-O2", "-D_GNU_SOURCE", "-I.", f"-DTOY_PATCHED={is_patched:d}", "-std=gnu2x"]
        compiler = ["musl-gcc", *options, *sources, "common/marker.c", "-o", program_path]
        subprocess.run(compiler, cwd=ROOT_DIRECTORY / "toys", check=True)
        return [program_path, "{port}"]
    if language == "python":
        command = ["/usr/bin/python3", SOURCE_DIRECTORY / "documents.py"]
    elif language == "node":
        command = [shutil.which("node"), SOURCE_DIRECTORY / "documents.js"]
    elif language == "java":
        source_path = SOURCE_DIRECTORY / "Documents.java"
        subprocess.run(["javac", "-d", output_directory, source_path], check=True)
        options = ["-Xmx64m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
        command = [Path("/usr/bin/java").resolve(), *options, "-cp", output_directory, "Documents"]
    else:
        environment = {**os.environ, "CGO_ENABLED": "0", "GOCACHE": f"{output_directory}/cache"}
        compiler = ["go", "build", "-ldflags=-s", "-o", program_path, "documents.go"]
        subprocess.run(compiler, cwd=SOURCE_DIRECTORY, env=environment, check=True)
        command = [program_path]
    return [*command, "{port}", *(["patched"] if is_patched else [])]


def create_files(working_directory):
    """Return toy-files/, which has one installed plug-in."""
    root = working_directory / "toy-files"
    for name in DIRECTORY_NAMES:
        (root / name).mkdir(parents=True)
    (root / "plugins/installed.so").write_bytes(build_library(b"installed"))
    return root


@contextlib.contextmanager
def start_hosts(
    directory: Path, data_path: str, command: list[Any], host_count: int = 2, **settings: Any
) -> Iterator[list[Any]]:
    """Yield hosts that run `command`. The attribute `root` of each is its toy-files/."""
    with contextlib.ExitStack() as stack:
        fleet = None
        if data_path == "kernel":
            fleet = stack.enter_context(create_attached_fleet(directory, host_count))
        cluster = fleet.cluster if fleet else Cluster(directory / "fleet", host_count)
        stack.callback(cluster.close)
        for host in cluster:
            working_directory = directory / f"service-{host.port}"
            host.root = create_files(working_directory)
            if fleet:
                fleet.add_service(host, ["env", "-C", working_directory, *command], **settings)
                host.service = fleet.services[host]
            else:
                stack.callback(lambda path=host.log_path: print(path.read_text()[-1000:]))
                host.add_service(
                    name="depot",
                    listen=host.listen,
                    command=command,
                    working_directory=working_directory,
                    **settings,
                )
        cluster.start()
        for host in cluster:
            host.wait_for_status(lambda status: status["services"][0]["can_verify"])
        yield cluster.hosts


# For tests of what the effect monitor raises. A shadow replay can precede or repeat its alert.
start_hosts_without_shadow_replay = functools.partial(start_hosts, shadow_share=0.0)


def send_request(host, verb, name=b"", data=b""):
    """Return whether the service answers OK, on a connection of its own."""
    with socket.create_connection(("127.0.0.1", host.port), TIMEOUT_SECONDS) as connection:
        connection.sendall(build_request(verb, name, data))
        reply = connection.makefile("rb").readline()
    assert reply in (b"OK\n", b"ERROR\n")
    return reply == b"OK\n"
