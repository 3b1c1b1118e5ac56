"""Shorthands for tests that bypass the guard, so that only execution filters protect a toy."""

from harness.cluster import wait_until
from toys import client

# A datagram that is sent while the service restarts gets no reply and no error.
PROBE_TIMEOUT_SECONDS = 0.5


def wait_for_service(host, predicate=lambda status: True, index=0):
    """Return the status of a running service that satisfies `predicate`."""

    def find_status():
        services = host.get_status().get("services")
        return services and services[index]["running"] and predicate(services[index]) and services

    return wait_until(find_status)[index]


def get_private_port(host, toy, index=0):
    """Return the port behind the guard, once the service answers on it."""
    port = int(wait_for_service(host, index=index)["backend"].rpartition(":")[2])
    wait_until(lambda: client.read_bug_evidence(toy, port, PROBE_TIMEOUT_SECONDS))
    return port


def wait_for_coverage(host, expected_count=1):
    host.wait_for_filter_count(expected_count)
    # While a back end is closed, its filters count before the supervisor has confirmed them.
    host.wait_for_status(
        lambda status: all(
            service["serving"] or service["covered_filter_count"] >= service["filter_count"]
            for service in status["services"]
        )
    )
    for entry in host.query("filter", "list"):
        assert entry["covered"], entry["coverage_gap"]


def assert_variants_hit_filter(host, toy, variants, index=0):
    for variant in variants:
        port = get_private_port(host, toy, index)
        hit_count = wait_for_service(host, index=index)["execution_hit_count"]
        client.run_session(toy, port, variant)
        wait_for_service(host, lambda status: status["execution_hit_count"] > hit_count, index)
