"""A verdict does not depend on how a host numbers the ports of its attached service."""

import shutil
import struct

import pytest

from harness.cluster import wait_until
from tests.system.attached_fleet import create_attached_fleet, is_listening
from tests.system.test_check_accuracy import compile_toy, run_session
from tests.system.test_proofs import SOURCE_DIRECTORY

OVERFLOW = b"LABEL " + b"A" * 120
WIDE_INJECTION = b"PRINT " + "box; inertmissingtool".encode("utf-16-le")
PCAP_HEADER_BYTES, IPV4_HEADER_BYTES = 24 + 16, 20


@pytest.fixture
def program_path(tmp_path):
    return compile_toy(str(SOURCE_DIRECTORY / "status_port.c"), tmp_path, "")


@pytest.fixture
def start_hosts(tmp_path, program_path):
    """The second host also has a lower status port, which is its first listener."""
    with create_attached_fleet(tmp_path, 2) as fleet:

        def start():
            plain, extended = fleet.hosts
            status_port = fleet.cluster.ports.reserve_ports(2)
            extended.port = status_port + 1
            fleet.add_service(plain, [program_path, "{port}"])
            fleet.add_service(
                extended,
                [program_path, "{port}", status_port],
                is_ready=lambda port: is_listening(status_port),
            )
            fleet.start()
            return plain, extended

        yield start


def wait_for_alert_id(host):
    return wait_until(lambda: host.read_events("alert_verified"))[0]["alert_id"]


@pytest.mark.parametrize("trigger", [OVERFLOW, WIDE_INJECTION], ids=["native", "traced"])
def test_host_with_a_lower_port_verifies_the_alert(start_hosts, trigger):
    origin, receiver = start_hosts()
    run_session(origin.port, trigger)
    receiver.wait_for_filter_count()
    assert receiver.get_service_status()["refuted_check_count"] == 0


def test_commands_use_the_discovered_ports(start_hosts, program_path, tmp_path):
    origin, receiver = start_hosts()
    run_session(origin.port, OVERFLOW)
    receiver.wait_for_filter_count()
    alert_id = wait_for_alert_id(receiver)
    (tmp_path / "candidate").mkdir()
    candidate_path = shutil.copy(program_path, tmp_path / "candidate")
    assert receiver.run("alert", "verify", alert_id, candidate_path, check=False).returncode == 0

    receiver.run("alert", "export", alert_id, "-o", tmp_path / "alert.pcap")
    capture = (tmp_path / "alert.pcap").read_bytes()
    _, port = struct.unpack_from("!HH", capture, PCAP_HEADER_BYTES + IPV4_HEADER_BYTES)
    assert port == receiver.port
