"""Restart time, memory, idle cost and command latency of an agent with a large roster and store.

Every alert is a real one, for a different bug of the echo toy. One site runs real agents; the other
hosts of the roster are marked as not installed.
"""

import argparse
import contextlib
import os
import shutil
import signal
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from benchmarks.guard.__main__ import open_idle_connections
from benchmarks.guard.targets import ECHOD, read_process_file, send_trigger
from harness.cluster import Cluster, Host, list_descendant_pids, run_tocsin

SITE_COUNT = 60
TRIGGER_BATCH_SIZE = 20
IDLE_SECONDS = 20


def enlarge_roster(cluster: Cluster, host_count: int) -> None:
    directory = cluster.directory
    with (directory / "inventory.csv").open("a") as inventory:
        for index in range(len(cluster.hosts), host_count):
            site = f"site-{1 + index % (SITE_COUNT - 1)}"
            address = f"127.78.{index // 250}.{1 + index % 250}:{cluster.hosts[0].peer_port}"
            inventory.write(f"host-{index},{site},{address},{os.urandom(32).hex()},no,no\n")
    draft, signed = directory / "roster.json", directory / "roster.signed"
    build = ["roster", "build", inventory.name, "--previous", signed, "-o", draft]
    sign = ["roster", "sign", draft, "--key", directory / "operator.key", "-o", signed]
    report_duration("roster build", lambda: run_tocsin(*build))
    report_duration("roster sign", lambda: run_tocsin(*sign))


def create_store(directory: Path, alert_count: int) -> None:
    with contextlib.closing(Cluster(directory, 1)) as source:
        (host,) = source.hosts
        add_echo_service(host)
        source.start()
        for bug_index in range(alert_count):
            send_trigger("tcp", host.port, bug_index)
            if bug_index % TRIGGER_BATCH_SIZE == 0:
                host.wait_for_filter_count(bug_index + 1)
        host.wait_for_filter_count(alert_count)
        host.stop(signal.SIGTERM)


def store_alerts(cluster: Cluster, source_directory: Path, alert_count: int) -> None:
    """Raise the alerts on a separate host, and give every host of `cluster` a copy of its store."""
    if not source_directory.exists():
        create_store(source_directory, alert_count)
    for peer in cluster:
        peer.data_directory.mkdir(exist_ok=True)
        for path in source_directory.glob("host-0/data/store.db*"):
            shutil.copy(path, peer.data_directory)


def add_echo_service(host: Host) -> None:
    command = [ECHOD, "tcp", "{port}"]
    host.add_service(name="echod", protocol="tcp", listen=host.listen, command=command)


def report_duration(name: str, operation: Callable[[], object]) -> None:
    samples = []
    for _ in range(5):
        start_time = time.monotonic()
        operation()
        samples.append(1000 * (time.monotonic() - start_time))
    print(f"{name}: median_ms={statistics.median(samples):.0f} max_ms={max(samples):.0f}")


def report_idle_cost(host: Host) -> None:
    assert host.process is not None
    host.wait_for_status(lambda status: status["services"][0]["can_verify"])
    time.sleep(IDLE_SECONDS / 2)
    pids = [host.process.pid, *list_descendant_pids(host.process.pid)]
    names = {pid: read_process_file(pid, "comm").strip() for pid in pids}
    pids = [pid for pid in pids if names[pid].startswith("tocsin")]

    def read_totals() -> tuple[float, int]:
        paths = [path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
        cpu_seconds = sum(int(path.read_text().split()[0]) for path in paths) / 1e9
        return cpu_seconds, host.get_status()["overlay"]["sent_bytes"]

    initial_cpu_seconds, initial_bytes = read_totals()
    time.sleep(IDLE_SECONDS)
    cpu_seconds, sent_bytes = read_totals()
    print(f"idle_cpu_percent={100 * (cpu_seconds - initial_cpu_seconds) / IDLE_SECONDS:.3f}")
    print(f"idle_sent_bytes_per_second={(sent_bytes - initial_bytes) / IDLE_SECONDS:.0f}")
    pss_mib: dict[str, float] = {}
    for pid in pids:
        fields = read_process_file(pid, "smaps_rollup").split()
        for name in ("total", names[pid]):
            pss_mib[name] = pss_mib.get(name, 0) + int(fields[fields.index("Pss:") + 1]) / 1024
    print("pss_mib:", *(f"{name}={size:.1f}" for name, size in pss_mib.items()))


def report_commands(host: Host) -> None:
    entry = host.query("filter", "list")[-1]
    path = host.directory / "exported.alert"
    commands: dict[str, list[object]] = {
        "status": [],
        "alert list": [],
        "alert show": [entry["alert_id"]],
        "alert export": [entry["alert_id"], "-o", path],
        "alert verify": [path],
        "alert submit": [path],
        "filter list": [],
        "filter show": [entry["id"]],
        "filter test": [path],
        "filter disable": [entry["id"]],
        "filter enable": [entry["id"]],
        "service list": [],
        "service test": ["echod"],
        "gate open": ["--for", "1s"],
        "fleet status": ["--site", "site-0"],  # The hosts of other sites would time out.
        "config check": [],
        "roster show": [],
    }
    with contextlib.ExitStack() as stack:  # `service test` needs an answered request.
        open_idle_connections(stack, host.port, 1)
    for name, arguments in commands.items():
        report_duration(name, lambda: host.run(*name.split(), *arguments))


def main() -> None:
    parser = argparse.ArgumentParser("python3 -m benchmarks.agent_footprint", description=__doc__)
    parser.add_argument("--roster-hosts", type=int, default=40_000)
    parser.add_argument("--live-hosts", type=int, default=48)
    parser.add_argument("--alerts", type=int, default=10_000)
    parser.add_argument(
        "--alert-source", type=Path, help="directory that keeps the raised alerts for later runs"
    )
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(contextlib.closing(Cluster(directory, arguments.live_hosts)))
        enlarge_roster(cluster, arguments.roster_hosts)
        store_alerts(cluster, arguments.alert_source or directory / "source", arguments.alerts)
        for host in cluster:
            add_echo_service(host)
        cluster.start()

        def restart_host() -> None:
            host.stop()
            cluster.start([host])
            assert host.get_status()["filter_count"] == arguments.alerts

        report_duration("restart until serving", restart_host)
        print("With its peers running, which share the pages of executables and libraries:")
        report_idle_cost(host)
        report_commands(host)
        for peer in cluster.hosts[:-1]:
            peer.stop()
        print("Alone on the machine, after those commands:")
        report_idle_cost(host)


if __name__ == "__main__":
    main()
