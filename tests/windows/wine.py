"""Runs the Windows programs under Wine."""

import json
import socket
import subprocess
import tempfile
from pathlib import Path

from harness.cluster import ROOT_DIRECTORY, TIMEOUT_SECONDS, Host

WINDOWS_DIRECTORY = ROOT_DIRECTORY / "build-windows/bin"
WINE = ROOT_DIRECTORY / "scripts/windows/wine"
COMMAND_TIMEOUT_SECONDS = 600


def run_wine(*arguments, check=True):
    command = [WINE, *map(str, arguments)]
    # Wine's background processes would keep a pipe open.
    with tempfile.TemporaryFile("w+") as output:
        result = subprocess.run(command, stdout=output, timeout=COMMAND_TIMEOUT_SECONDS)
        output.seek(0)
        result.stdout = output.read()
    assert not check or result.returncode == 0, f"{command}: {result.stdout}"
    return result


def convert_arguments(arguments):
    return [f"Z:{value}" if isinstance(value, Path) else str(value) for value in arguments]


class WineHost(Host):
    """The shipped agent on a Wine machine of its own, with replicas in Linux namespaces."""

    def __init__(self, host):
        super().__init__(host.directory, host.peer_port, host.port)

    def start(self):
        self.channel, child_end = socket.socketpair()
        launcher = WINDOWS_DIRECTORY / "wine/run-wine.sh"
        command = [launcher, "host", "wine-host.exe", f"Z:{self.config_path}"]
        with child_end, self.log_path.open("ab") as log:
            self.process = subprocess.Popen(command, stdin=child_end, stdout=log, stderr=log)

    def send_request(self, **request):
        runs_command = "arguments" in request
        self.channel.settimeout(COMMAND_TIMEOUT_SECONDS if runs_command else TIMEOUT_SECONDS)
        payload = json.dumps({"id": 0, "request": request}).encode()
        self.channel.sendall(len(payload).to_bytes(4, "big") + payload)
        with self.channel.makefile("rb") as stream:
            return json.loads(stream.read(int.from_bytes(stream.read(4), "big")))

    def run(self, *arguments, check=True, in_background=False):
        """Run tocsin.exe on this machine. Its errors go to the agent's log."""
        command = convert_arguments([*arguments, "-c", self.config_path])
        reply = self.send_request(arguments=command, in_background=in_background)["result"]
        result = subprocess.CompletedProcess(command, reply.get("exit_code"), reply.get("output"))
        assert not (check and result.returncode), f"{result}: {self.log_path.read_text()[-1500:]}"
        return result

    def get_status(self):
        return self.send_request(command="status").get("result", {})

    def get_service_status(self):
        return self.get_status()["services"][0]

    def wait_until_serving(self):
        self.wait_for_status(
            lambda status: status["serving"] and all(s["can_verify"] for s in status["services"])
        )


def exchange(host, request, protocol="tcp", timeout=TIMEOUT_SECONDS):
    """Return the reply to one request, or b"" if there is none."""
    socket_type = socket.SOCK_STREAM if protocol == "tcp" else socket.SOCK_DGRAM
    with socket.socket(socket.AF_INET, socket_type) as connection:
        connection.settimeout(timeout)
        connection.connect(("127.0.0.1", host.port))
        connection.sendall(request)
        try:
            return connection.recv(4096)
        except (ConnectionResetError, TimeoutError):
            return b""
