"""Compares the designs of an attached execution filter. Run it as root in a new mount namespace."""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from toys.redis_module import commands

BIN = Path("build/bin").resolve()
FRAME, STACK_COPIES, HEAP_STORES = 1, 2, 5
PORT = 7000
ADDRESS = ("127.0.0.1", PORT)
DESIGNS = ["none", "seize", "uprobe", "mix"]


class Host:
    """A cgroup, a pin directory and a private copy of one module."""

    def __init__(self, directory: Path, cgroup: Path, module: Path) -> None:
        self.pins, self.cgroup = directory / "pins", cgroup
        self.module = Path(shutil.copy(module, directory))
        self.processes: list[subprocess.Popen[bytes]] = []

    def start_service(self, command: list[str], request: bytes = b"PING\r\n") -> float:
        """Return the milliseconds until the service answers."""
        start_time = time.monotonic()
        script = 'echo $$ >"$0"/cgroup.procs && exec "$@"'
        self.service = subprocess.Popen(["sh", "-c", script, self.cgroup, *command])
        self.processes.append(self.service)
        while time.monotonic() < start_time + 2:
            with contextlib.suppress(OSError), socket.create_connection(ADDRESS, 2) as connection:
                connection.sendall(request)
                connection.recv(100)
                break
        return (time.monotonic() - start_time) * 1000

    def apply_filter(self, design: str, pattern: str, kinds: list[int]) -> dict[str, float]:
        listing = subprocess.getoutput(f"objdump -d {self.module}").splitlines()
        line = next(line for line in listing if re.search(pattern, line))
        offset = int(line.split()[0].rstrip(":"), 16)
        command = [BIN / "filter_design", design, self.pins, self.cgroup, self.module]
        checks = [f"{kind}:{offset}" for kind in kinds]
        self.tool = subprocess.Popen([*command, *checks], stdout=subprocess.PIPE)
        self.processes.append(self.tool)
        assert self.tool.stdout
        return dict(json.loads(self.tool.stdout.readline() or "{}"))

    def send_trigger(self) -> str:
        try:
            with socket.create_connection(ADDRESS, 2) as connection:
                connection.sendall(commands.TRIGGER)
                connection.recv(100)
        except TimeoutError:
            self.service.kill()
            self.service.wait()
            return "held"
        return "stopped" if self.service.wait() == -9 else "UNCHECKED"


@contextlib.contextmanager
def create_host(module: Path) -> Iterator[Host]:
    root = next(path for path in map(Path, ["/sys/fs/cgroup/unified", "/sys/fs/cgroup"])
                if path.exists())
    own_path = Path("/proc/self/cgroup").read_text().split("0::/")[1].split("\n")[0]
    cgroup = root / own_path / f"tocsin-designs-{os.getpid()}"
    with tempfile.TemporaryDirectory() as directory:
        host = Host(Path(directory), cgroup, module)
        cgroup.mkdir()
        host.pins.mkdir()
        subprocess.run(["mount", "-t", "bpf", "bpf", host.pins], check=True)
        try:
            yield host
        finally:
            for process in host.processes:
                process.kill()
                process.wait()
            subprocess.run(["umount", host.pins], check=True)
            cgroup.rmdir()


def measure_redis(design: str, checks_safety: bool) -> dict[str, object]:
    with create_host(BIN / "toys/redis-parcel.so") as host:
        command = [word.format(port=PORT) for word in commands.get_server_command(str(host.module))]
        host.start_service(command)
        result: dict[str, object] = {}
        result.update(host.apply_filter(design, "call.*<memcpy", [FRAME, STACK_COPIES]))
        for name, words in [("get", ["GET", "key"]), ("label", ["PARCEL.LABEL", "benign"])]:
            [result[name]] = commands.run_benchmark(PORT, "-n", 100000, *words).values()
        host.service.kill()
        host.service.wait()
        result["start_ms"] = round(host.start_service(command), 1)
        if not checks_safety:
            return result
        result["restart"] = host.send_trigger()
        os.replace(shutil.copy(host.module, f"{host.module}.new"), host.module)
        host.start_service(command)
        result["update"] = host.send_trigger()
        host.tool.kill()
        host.start_service(command)
        result["update_without_tocsin"] = host.send_trigger()
        return result


def measure_function(design: str, function: str, kinds: list[int]) -> dict[str, object]:
    with create_host(BIN / "sandbox-fixtures/overflow_service_o3") as host:
        host.start_service([str(host.module), str(PORT)], b"stack_memcpy 1\nB")
        result: dict[str, object] = {"function": function}
        result.update(host.apply_filter(design, f"<{function}(@@Base)?>:", kinds))
        text = f"{function} 2000 ".ljust(190, "B").encode()
        with socket.create_connection(ADDRESS) as connection:
            connection.sendall(b"time_command 190\n" + text)
            result["call_ns"] = int(connection.recv(100))
        return result


if __name__ == "__main__":
    for round_index in range(3):
        for design in DESIGNS:
            checks_safety = round_index == 0 and design != "mix"
            print(design, measure_redis(design, checks_safety), flush=True)
            print(design, measure_function(design, "stack_memcpy", [FRAME, STACK_COPIES]))
            print(design, measure_function(design, "heap_loop", [HEAP_STORES]))
