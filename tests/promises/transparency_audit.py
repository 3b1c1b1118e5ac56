"""Records what a service and its clients observe without Tocsin and when attached (P10).

A separate host has no alert and never loses its lease.
"""

import itertools
import subprocess
from collections.abc import Callable
from pathlib import Path

from harness.cluster import wait_until
from tests.promises.fleet import create_single_host, get_data_path_settings, start_process
from tests.promises.plan import Plan
from tests.promises.record import Recorder
from tests.system import test_transparency as observable

OTHER_CLIENT_ADDRESS = "127.0.0.7"


def observe_tcp_service(port: int, pid: int) -> dict[str, object]:
    """Add what a proxy cannot preserve: the client's address, and the lack of a tracer."""
    status_lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return {
        **observable.observe_tcp_service(port, pid),
        "client_address": observable.exchange(port, b"address\n", source=OTHER_CLIENT_ADDRESS),
        "tracer": [line for line in status_lines if line.startswith("TracerPid")],
    }


def observe_udp_service(port: int, pid: int) -> dict[str, object]:
    return {"transfer": observable.observe_udp_service(port, pid)}


OBSERVERS: dict[str, Callable[[int, int], dict[str, object]]] = {
    "tcp": observe_tcp_service,
    "udp": observe_udp_service,
}


def observe_bare_service(protocol: str, port: int) -> dict[str, object]:
    command = [*observable.SERVICE_COMMAND, protocol, port]
    with start_process(command, stdin=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: f":{port:04X} " in Path(f"/proc/net/{protocol}").read_text())
            return OBSERVERS[protocol](port, process.pid)
        finally:
            process.kill()


def audit_transparency(plan: Plan, directory: Path, recorder: Recorder, loader_line: str) -> None:
    with create_single_host(plan, directory, loader_line) as (cluster, host):
        for protocol, mode in itertools.product(OBSERVERS, ("observe", "enforce")):
            listen = f"127.0.0.1:{cluster.ports.reserve_ports()}"
            settings = {"name": f"{protocol}-{mode}", "listen": listen, "mode": mode}
            settings |= get_data_path_settings(loader_line)
            observable.add_observable_service(host, protocol, **settings)
        cluster.start([host])
        expected = {
            protocol: observe_bare_service(protocol, cluster.ports.reserve_ports())
            for protocol in OBSERVERS
        }
        for service in host.get_status()["services"]:
            protocol, port = service["protocol"], int(service["listen"].rpartition(":")[2])
            for case, value in OBSERVERS[protocol](port, service["pid"]).items():
                recorder.write_entry(
                    "observation",
                    service=service["name"],
                    data_path=service["data_path"],
                    case=case,
                    bare=repr(expected[protocol][case]),
                    attached=repr(value),
                )
