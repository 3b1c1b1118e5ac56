"""Input to the port from which a UDP service has answered, as in TFTP."""

import socket

import pytest

from harness.cluster import TIMEOUT_SECONDS, TOY_DIRECTORY, wait_until

# Each text replaces the return address with an unmapped one.
TRIGGER = b"B" * 120
VARIANT = b"C" * 150


@pytest.fixture
def hosts(create_cluster):
    cluster = create_cluster(2)
    command = [str(TOY_DIRECTORY / "transferd"), "{port}"]
    for host in cluster:
        host.add_service(name="toy", listen=host.listen, protocol="udp", command=command)
    cluster.start()
    return cluster.hosts


def connect_client(host, opens_transfer, request=b"OPEN"):
    client = socket.socket(type=socket.SOCK_DGRAM)
    client.settimeout(TIMEOUT_SECONDS)
    address = ("127.0.0.1", host.port)
    if opens_transfer:
        client.sendto(request, address)
        reply, address = client.recvfrom(100)
        assert reply == b"READY"
    client.connect(address)
    return client


def send_request(client, request):
    client.send(request)
    return client.recv(100)


def get_guard_status(host):
    return host.get_service_status()["guard"]


@pytest.mark.parametrize("is_on_reply_port", [True, False])
def test_exploit_gives_an_alert_and_is_blocked_only_on_its_kind_of_port(hosts, is_on_reply_port):
    origin, host = hosts
    keyword = b"LABEL " if is_on_reply_port else b"NAME "
    with connect_client(host, opens_transfer=False) as client:
        status = send_request(client, b"STATUS")
    with connect_client(origin, is_on_reply_port) as client:
        assert send_request(client, b"data") == b"OK"
        client.send(keyword + TRIGGER)
        host.wait_for_filter_count(1)

    with connect_client(host, not is_on_reply_port) as client:
        for text in [TRIGGER, VARIANT]:
            assert send_request(client, keyword + text) == b"OK"
    for blocked_count, text in enumerate([TRIGGER, VARIANT], 1):
        with connect_client(host, is_on_reply_port) as client:
            assert send_request(client, keyword + b"short") == b"OK"
            client.send(keyword + text)
            wait_until(lambda: get_guard_status(host)["blocked_count"] == blocked_count)
            assert send_request(client, keyword + b"short") == b"OK"
    with connect_client(host, opens_transfer=False) as client:
        assert send_request(client, b"STATUS") == status
    assert get_guard_status(host)["inconclusive_count"] == 0


def test_variant_is_blocked_if_the_opening_request_works_only_once(hosts):
    origin, host = hosts
    with connect_client(origin, opens_transfer=True) as client:
        client.send(b"LABEL " + TRIGGER)
        host.wait_for_filter_count(1)
    for count in range(1, 4):
        with connect_client(host, opens_transfer=True, request=b"CREATE %d" % count) as client:
            for _ in range(20):
                assert send_request(client, b"LABEL short") == b"OK"
            client.send(b"LABEL " + VARIANT)
            wait_until(
                lambda: get_guard_status(host)["blocked_count"] == count
                or host.read_events("filter_bypassed")
            )
            assert not host.read_events("filter_bypassed")
            assert send_request(client, b"LABEL short") == b"OK"
