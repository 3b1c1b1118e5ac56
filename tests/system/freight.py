"""Shorthands for tests that use the freight toy."""

from tests.system.alerts import encode_alert
from harness.cluster import wait_until
from toys import client, load_toys
from toys.traffic import UNMAPPED_ADDRESS

FREIGHT = load_toys()["freight"]
MANIFEST = load_toys()["freight-manifest"]
TRIGGER = FREIGHT.build_trigger().get_messages()[0]
TRIGGER_LOCATION = (0, TRIGGER.index(UNMAPPED_ADDRESS), len(UNMAPPED_ADDRESS))
VALID_ALERT = encode_alert(FREIGHT.name, [TRIGGER], TRIGGER_LOCATION)


def send_trigger(host, toy=FREIGHT):
    client.run_session(toy, host.port, toy.build_trigger())


def read_evidence(host, toy=FREIGHT):
    return wait_until(lambda: client.read_bug_evidence(toy, host.port))


def assert_serves_benign_sessions(host, toy=FREIGHT, count=5):
    for session in toy.generate_benign_sessions(seed=1, count=count):
        assert client.count_failed_requests(toy, host.port, session) == 0, session


def assert_protected(host, toy=FREIGHT, variant_count=3):
    """Check from outside that unseen variants miss the bug and benign requests are answered."""
    evidence = read_evidence(host, toy)
    for variant in toy.generate_variants(seed=1, count=variant_count):
        client.run_session(toy, host.port, variant)
    assert_serves_benign_sessions(host, toy)
    assert read_evidence(host, toy) == evidence


def protect_cluster(cluster):
    send_trigger(cluster.hosts[0])
    for host in cluster:
        host.wait_for_status(lambda status: status["filter_count"] == 1 and status["serving"])
