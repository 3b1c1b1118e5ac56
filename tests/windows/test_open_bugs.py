"""Expected failures for the open bugs that Wine can show."""

import pytest

from harness.cluster import wait_until
from tests.windows.test_main_job import SERVICE


@pytest.mark.xfail(raises=AssertionError, reason="see journal/bug-windows-unverified-services.md")
def test_service_with_a_back_end_stub_can_be_verified(cluster):
    host = cluster.hosts[0]
    host.add_service(name="fixture", listen=host.listen, command=[SERVICE, "{port}", "tcp"])
    host.append_config('[[service.replica.backend_stubs]]\nendpoint = "127.0.0.1:4000"\n')
    for member in cluster:
        member.start()

    def read_settled_status():
        services = host.get_status().get("services", [])
        return [entry for entry in services if entry["can_verify"] or entry["verification_error"]]

    (status,) = wait_until(read_settled_status)
    assert status["can_verify"], status["verification_error"]
