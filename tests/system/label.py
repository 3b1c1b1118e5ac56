"""Builds and drives data/labeld.c, a toy of which a test can make many slightly different builds.

A request is a 4-byte length, an opcode, a one-byte password and data. L copies the data into a
label and then into a note, N only into a note, and P is answered with PONG.
"""

import socket
import struct
import subprocess
from pathlib import Path

from harness.cluster import TIMEOUT_SECONDS, wait_until
from tests.system.alerts import encode_alert

SOURCE_PATH = Path(__file__).parent / "data/labeld.c"
MARKER_ADDRESS = 0x10000000  # Of a function that only replies with MARKER.
UNMAPPED_ADDRESS = 0x424242424242
PATCHED_LABEL_BYTES = 4096


def compile_build(output_path, *flags, **macros):
    """Replace output_path atomically, as a package manager does."""
    macros = {"LABEL_BYTES": 64, "MAX_LABEL_LENGTH": 4096, "VERSION": 1, **macros}
    temporary_path = output_path.with_suffix(".new")
    command = ["gcc", SOURCE_PATH, "-O1", "-w", "-fno-stack-protector", "-U_FORTIFY_SOURCE"]
    command += [*flags, *(f"-D{name}={value}" for name, value in macros.items())]
    subprocess.run([*command, "-fcf-protection=none", "-o", temporary_path], check=True)
    temporary_path.replace(output_path)


def encode_request(payload):
    return struct.pack(">I", len(payload)) + payload


def build_trigger(address, length=96, prefix=b"La"):
    """The address fills the data, so it is the return address for any smaller buffer."""
    return prefix + struct.pack("<Q", address) * (length // 8)


def exchange_request(connection, payload):
    """Return the reply line, or CLOSED."""
    try:
        connection.sendall(encode_request(payload))
        return connection.recv(100).decode().strip() or "CLOSED"
    except ConnectionError:
        return "CLOSED"


def open_connection(port):
    return socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS)


def send_request(host, payload):
    with open_connection(host.port) as connection:
        return exchange_request(connection, payload)


def send_variant(host, length=104, prefix=b"La"):
    return send_request(host, build_trigger(MARKER_ADDRESS, length, prefix))


def list_filter_states(host):
    return sorted(entry["state"] for entry in host.query("filter", "list"))


def wait_for_service(host, predicate):
    host.wait_for_status(lambda status: status["serving"] and predicate(status["services"][0]))


def wait_for_coverage(host, expected_count=1):
    wait_for_service(
        host,
        lambda service: service["filter_count"] == service["covered_filter_count"] == expected_count
        and service["unsaved_filter_count"] == 0,
    )


def wait_for_recheck(host):
    wait_for_service(
        host,
        lambda service: service["demoted_filter_count"] == service["unsaved_filter_count"] == 0,
    )


def restart_service(host):
    previous_pid = host.get_service_status()["pid"]
    event_count = len(host.read_events("service_stopped"))
    host.run("service", "restart", "label")
    wait_until(lambda: len(host.read_events("service_stopped")) > event_count)
    wait_for_service(host, lambda service: service["running"] and service["pid"] != previous_pid)


class LabelService:
    """The files of one installation, which several hosts may share."""

    def __init__(self, directory):
        self.directory = directory
        self.program_path = directory / "labeld"
        self.plugin_path = directory / "plugins/label.so"
        self.password_path = directory / "labeld.conf"
        self.plugin_path.parent.mkdir(parents=True)
        self.password_path.write_text("a")

    def install_program(self, **macros):
        marker_flag = f"-Wl,--section-start=.marker={MARKER_ADDRESS:#x}"
        compile_build(self.program_path, "-fno-pie", "-no-pie", marker_flag, **macros)

    def install_plugin(self, **macros):
        compile_build(self.plugin_path.resolve(), "-shared", "-fPIC", IS_PLUGIN=1, **macros)

    def install_program_with_plugin(self, **macros):
        self.install_program(PLUGIN_PATH=f'"{self.plugin_path}"', **macros)
        self.install_plugin()

    def start_cluster(self, cluster, *arguments, **settings):
        command = [str(word) for word in (self.program_path, "{port}", self.password_path)]
        settings.update(command=command + list(arguments), framing="length-prefixed")
        for host in cluster:
            host.add_service(name="label", listen=host.listen, **settings)
        cluster.start()
        return cluster.hosts

    def submit_alert(self, host, length=96, prefix=b"La", buffer_bytes=64):
        """Return the ID of the filter."""
        message = encode_request(build_trigger(UNMAPPED_ADDRESS, length, prefix))
        path = self.directory / "submitted.alert"
        path.write_bytes(encode_alert("label", [message], (0, 6 + buffer_bytes + 8, 8)))
        return host.query("alert", "submit", path)["filter_id"]
