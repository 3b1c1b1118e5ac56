"""Measures Redis, nginx and a UDP echo bare, attached and proxied. It needs root and wrk.

Usage: /usr/bin/python3 -m benchmarks.data_path [--workloads ...] [--modes ...] [--rounds N]

The service and all of Tocsin share one core, and the load has two others. Each measurement starts
its own processes in a private network namespace, so a bare one meets no kernel program.
"""

import argparse
import json
import os
import re
import resource
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.guard.__main__ import Measurement, print_table
from benchmarks.guard.targets import (
    ECHOD,
    pin_command,
    pin_process,
    read_process_file,
    send_trigger,
)
from harness.cluster import (
    BINARY_DIRECTORY,
    TOY_DIRECTORY,
    Cluster,
    list_descendant_pids,
    wait_until,
)
from toys.redis_module import commands

PORT = 7000
# "unsampled" has shadow_share = 0, and "alert" one filter.
MODES = ["bare", "attached", "attached-unsampled", "proxied", "attached-alert", "proxied-alert"]
SETTLING_SECONDS = 2  # Replicas start in the meantime.
NGINX_CONFIGURATION = """daemon off;
master_process off;
pid %(directory)s/nginx.pid;
error_log stderr;
events {}
http {
  access_log off;
  keepalive_requests 1000000;
  client_body_temp_path /tmp;
  proxy_temp_path /tmp;
  fastcgi_temp_path /tmp;
  uwsgi_temp_path /tmp;
  scgi_temp_path /tmp;
  server { listen 127.0.0.1:%(port)d; root %(directory)s; }
}
"""


def run_redis_load(cores: list[int], seconds: int) -> int:
    request_count = 50_000 * seconds
    options = f"-p {PORT} -n {request_count} -c 50 -t set -r 100000 -q".split()
    subprocess.check_output(pin_command(cores, "redis-benchmark", *options))
    return request_count


def make_http_load(path: str, *headers: str) -> Callable[[list[int], int], int]:
    def run_http_load(cores: list[int], seconds: int) -> int:
        options = ["-t2", "-c50", f"-d{seconds}s", *(f"-H{header}" for header in headers)]
        command = pin_command(cores, "wrk", *options, f"http://127.0.0.1:{PORT}/{path}")
        output = subprocess.check_output(command, text=True)
        if "Non-2xx" in output or "Socket errors" in output:
            raise RuntimeError(f"requests failed: {output}")
        return int(re.findall(r"(\d+) requests in", output)[0])

    return run_http_load


def run_udp_load(cores: list[int], seconds: int) -> int:
    options = f"--port {PORT} --seconds {seconds} --threads 2 --connections 32 --udp".split()
    output = subprocess.check_output(pin_command(cores, BINARY_DIRECTORY / "guard-load", *options))
    return int(json.loads(output)["request_count"])


def get_redis_command(_directory: Path, port: int) -> list[str]:
    command = commands.get_server_command(str(TOY_DIRECTORY / "redis-parcel.so"))
    return [word.replace("{port}", str(port)) for word in command]


def get_nginx_command(directory: Path, port: int) -> list[str]:
    (directory / "small").write_bytes(b"x" * 600)
    (directory / "large").write_bytes(b"x" * 60_000)
    configuration = NGINX_CONFIGURATION % {"port": port, "directory": directory}
    (directory / "nginx.conf").write_text(configuration)
    return ["/usr/sbin/nginx", "-e", "stderr", "-c", str(directory / "nginx.conf")]


@dataclass(frozen=True)
class Workload:
    get_command: Callable[[Path, int], list[str]]
    run_load: Callable[[list[int], int], int]  # Returns the number of requests.
    protocol: str = "tcp"
    send_trigger: Callable[[], object] | None = None


WORKLOADS = {
    "redis": Workload(
        get_redis_command,
        run_redis_load,
        send_trigger=lambda: commands.exchange_messages(PORT, [commands.TRIGGER]),
    ),
    "nginx": Workload(get_nginx_command, make_http_load("small")),
    "nginx-60k": Workload(get_nginx_command, make_http_load("large")),
    "nginx-close": Workload(get_nginx_command, make_http_load("small", "Connection: close")),
    "udp": Workload(
        lambda _directory, port: [ECHOD, "udp", str(port)],
        run_udp_load,
        "udp",
        lambda: send_trigger("udp", PORT, 0),
    ),
}


def find_own_cgroup() -> Path:
    mounts = [line.split() for line in Path("/proc/self/mounts").read_text().splitlines()]
    mount_directory = next(fields[1] for fields in mounts if fields[2] == "cgroup2")
    return Path(mount_directory + Path("/proc/self/cgroup").read_text().split("0::")[1].strip())


@contextmanager
def create_cgroup() -> Iterator[Path]:
    cgroup = find_own_cgroup() / f"tocsin-benchmark-{os.getpid()}"
    (cgroup / "agent").mkdir(parents=True)
    try:
        yield cgroup
    finally:
        (cgroup / "cgroup.kill").write_text("1")
        wait_until(lambda: "populated 0" in (cgroup / "cgroup.events").read_text())
        for directory, _, _ in os.walk(cgroup, topdown=False):
            os.rmdir(directory)


def start_process(stack: ExitStack, command: list[str]) -> None:
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
    stack.callback(process.kill)


def start_tocsin(stack: ExitStack, directory: Path, workload: Workload, mode: str) -> None:
    cgroup = stack.enter_context(create_cgroup())
    cluster = Cluster(directory / "fleet", host_count=1)
    host = cluster.hosts[0]
    settings: dict[str, object] = {"name": "service", "protocol": workload.protocol}
    settings["listen"] = f"127.0.0.1:{PORT}"
    if mode.endswith("unsampled"):
        settings["shadow_share"] = 0.0
    if mode.startswith("attached"):
        socket_path = directory / "loader/loader.sock"
        loader = [str(BINARY_DIRECTORY / "tocsin-loader"), "--socket", str(socket_path)]
        stack.callback(lambda: subprocess.run([*loader, "--detach-all"], capture_output=True))
        start_process(stack, [*loader, "--cgroup-root", str(cgroup)])
        wait_until(socket_path.exists)
        host.append_config(f'\nloader_socket = "{socket_path}"\n')
        settings.update(data_path="kernel", command=workload.get_command(directory, PORT))
    else:
        command = workload.get_command(directory, PORT + 1)
        settings.update(command=command, backend=f"127.0.0.1:{PORT + 1}")
    host.add_service(**settings)
    stack.callback(cluster.close)
    (cgroup / "agent/cgroup.procs").write_text("0")
    host.start()
    (cgroup.parent / "cgroup.procs").write_text("0")
    host.wait_until_serving()
    time.sleep(SETTLING_SECONDS)
    if mode.endswith("alert") and workload.send_trigger is not None:
        workload.send_trigger()
        host.wait_for_filter_count(1)
        time.sleep(5 * SETTLING_SECONDS)


def read_cpu_seconds(pids: list[int]) -> float:
    """Includes the reaped children. Loopback packets are processed in the sender's time."""
    fields = [read_process_file(pid, "stat").rpartition(")")[2].split()[11:15] for pid in pids]
    return sum(int(field) for row in fields for field in row) / os.sysconf("SC_CLK_TCK")


def measure_once(workload: Workload, mode: str, cores: list[int], seconds: int) -> Measurement:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(TemporaryDirectory()))
        directory.chmod(0o755)
        if mode == "bare":
            start_process(stack, workload.get_command(directory, PORT))
        else:
            start_tocsin(stack, directory, workload, mode)
        listener_entry = f":{PORT:04X} 00000000:0000"
        wait_until(lambda: listener_entry in Path("/proc/net", workload.protocol).read_text())
        for pid in list_descendant_pids(os.getpid()):
            pin_process(pid, cores[:1])
        workload.run_load(cores[1:], 1)

        def read_clocks() -> list[float]:
            load_seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
            server_seconds = read_cpu_seconds(list_descendant_pids(os.getpid()))
            return [time.monotonic(), server_seconds, load_seconds]

        start_clocks = read_clocks()
        request_count = workload.run_load(cores[1:], seconds)
        wall, server, load = (end - start for start, end in zip(start_clocks, read_clocks()))
    return {
        "Requests/s": request_count / wall,
        "Server CPU us/request": 1e6 * server / request_count,
        "All CPU us/request": 1e6 * (server + load) / request_count,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--modes", nargs="+", choices=MODES, default=MODES)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=4, help="the length of one measurement")
    parser.add_argument(
        "--cores",
        nargs=3,
        type=int,
        default=(sorted(os.sched_getaffinity(0))[::-1] * 3)[:3],
        help="one core for the service and Tocsin, and two for the load",
    )
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.isolated:
        command = [sys.executable, "-m", "benchmarks.data_path", "--isolated", *sys.argv[1:]]
        os.execvp("unshare", ["unshare", "--net", "--mount", *command])
    # If BBR is the default, its pacing dominates the cost of large replies.
    route = "local 127.0.0.1 dev lo table local src 127.0.0.1 congctl cubic"
    for line in ("link set lo up", f"route change {route}"):
        subprocess.run(["ip", *line.split()], check=True)
    print(f"Real processes on loopback; load average {os.getloadavg()[0]:.1f}")
    for name in arguments.workloads:
        workload = WORKLOADS[name]
        modes = [mode for mode in arguments.modes if workload.send_trigger or "alert" not in mode]
        results: dict[str, list[Measurement]] = {mode: [] for mode in modes}
        for _ in range(arguments.rounds):
            for mode in modes:
                measurement = measure_once(workload, mode, arguments.cores, arguments.seconds)
                results[mode].append(measurement)
        print_table(name, results)


if __name__ == "__main__":
    main()
