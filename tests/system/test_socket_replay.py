"""Alerts and screening for a service with different code behind two addresses of one port."""

import pytest

from harness.cluster import wait_until
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.test_backend_routes import fetch_reply
from tests.system.test_check_accuracy import compile_toy
from tests.system.test_proofs import SOURCE_DIRECTORY

VERSION_OFFSET = 4


@pytest.mark.parametrize("protocol", ["tcp", "udp"])
@pytest.mark.parametrize("vulnerable_index, expected_version", [(0, 1), (1, 3)])
def test_exploit_of_the_second_socket_gives_a_filter(
    create_cluster, tmp_path, protocol, vulnerable_index, expected_version
):
    program_path = compile_toy(str(SOURCE_DIRECTORY / "two_sockets.c"), tmp_path, "")
    origin, peer = cluster = create_cluster(2)
    for host, address in [(origin, "127.0.0.3"), (peer, "127.0.0.4")]:
        host.add_service(
            name="toy",
            listen=f"0.0.0.0:{host.port}",
            allow=["127.0.0.0/8"],
            protocol=protocol,
            command=[program_path, protocol, str(vulnerable_index), "127.0.0.1", address, "{port}"],
        )
    cluster.start()
    for host in cluster:
        wait_for_service(host, lambda status: status["can_verify"])
    fetch_reply(origin, b"A" * 120, protocol, "127.0.0.3", timeout_seconds=1)
    for host in cluster:
        wait_for_coverage(host)
    (event,) = origin.read_events("alert_raised")
    origin.run("alert", "export", event["alert_id"], "-o", tmp_path / "exported.alert")
    assert (tmp_path / "exported.alert").read_bytes()[VERSION_OFFSET] == expected_version

    assert fetch_reply(peer, b"label", protocol, "127.0.0.4") == "OK\n"
    assert not fetch_reply(peer, b"B" * 150, protocol, "127.0.0.4", timeout_seconds=1)
    wait_until(lambda: peer.read_events("input_blocked"))
    assert not peer.read_events("service_stopped")
    if vulnerable_index == 1:
        assert fetch_reply(peer, b"B" * 150, protocol) == "OK\n"
