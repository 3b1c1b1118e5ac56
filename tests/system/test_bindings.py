"""Exploits and forgeries that span connections and listeners, against handle_service.c."""

import json
import socket
import subprocess
from contextlib import suppress

import pytest

from harness.cluster import BINARY_DIRECTORY
from tests.system.alerts import BUFFER_OVERFLOW, Binding, Route, encode_alert, encode_layout

LONG_TEXT = b"B" * 200


@pytest.fixture
def hosts(create_cluster):
    cluster = create_cluster(2)
    for host in cluster:
        host.add_service(
            name="handles",
            listen=host.listen,
            framing="line",
            command=[BINARY_DIRECTORY / "binding-fixtures/handle_service", "{port}"],
            listener=[{"protocol": "udp", "listen": host.listen}],
        )
    cluster.start()
    return cluster.hosts


def send_tcp(host, command):
    """Return the reply, or an empty one. "NONCE" stands for the value in the greeting."""
    with socket.create_connection(("127.0.0.1", host.port), 30) as connection:
        with connection.makefile("rb") as reader, suppress(ConnectionResetError):
            connection.sendall(command.replace(b"NONCE", reader.readline().split()[1]) + b"\n")
            return reader.readline().strip()
    return b""


def send_udp(host, command):
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(30)
        client.sendto(command, ("127.0.0.1", host.port))
        return b"" if LONG_TEXT in command else client.recv(100).strip()


def show_alert(host):
    host.wait_for_filter_count()
    return host.query("alert", "show", host.query("alert", "list")[0]["id"])


def submit_alert(host, messages, routes=(), bindings=()):
    path = host.directory / "crafted.alert"
    layout = encode_layout(routes, bindings)
    path.write_bytes(encode_alert("handles", messages, (0, 0, 0), BUFFER_OVERFLOW, layout))
    return json.loads(host.run("alert", "submit", path, "--json", check=False).stdout)["verdict"]


@pytest.mark.parametrize("first_send", [send_tcp, send_udp])
@pytest.mark.parametrize("second_send", [send_tcp, send_udp])
def test_token_crosses_connections_and_listeners(hosts, first_send, second_send):
    origin, peer = hosts
    token = first_send(origin, b"TOKEN").split()[1]
    assert second_send(origin, b"USE %b unrelated" % token) == b"OK"
    second_send(origin, b"USE %b %b" % (token, LONG_TEXT))
    alert = show_alert(peer)
    routes = [(route["connection_index"], route["listener_index"]) for route in alert["routes"]]
    assert routes == [(0, first_send is send_udp), (1, second_send is send_udp)]
    assert token.hex() not in "".join(alert["messages"])
    token = first_send(peer, b"TOKEN").split()[1]
    assert second_send(peer, b"USE %b short" % token) == b"OK"


def test_commands_follow_the_connections_and_bindings_of_an_alert(hosts, tmp_path):
    origin, peer = hosts
    send_tcp(origin, b"USE %b %b" % (send_udp(origin, b"TOKEN").split()[1], LONG_TEXT))
    alert = show_alert(peer)
    path, capture_path = tmp_path / "token.alert", tmp_path / "token.pcap"
    peer.run("alert", "export", alert["id"], "-o", path)
    report = peer.query("filter", "test", path)
    assert (report["replay"]["verdict"], report["agree"]) == ("verified", True)
    assert "must be the only file" in peer.run("filter", "test", path, path, check=False).stderr

    assert "binding_count=1" in peer.run("alert", "export", path, "-o", capture_path).stderr
    command = ["tshark", "-nr", capture_path, "-Y", "udp || tcp.len > 0", "-T", "fields"]
    output = subprocess.check_output([*command, "-eudp.payload", "-etcp.payload"], text=True)
    assert output == "{}\t\n\t{}\n".format(*alert["messages"])


def test_value_from_the_greeting_is_bound(hosts):
    origin, peer = hosts
    send_tcp(origin, b"SIGN NONCE " + LONG_TEXT)
    assert len(show_alert(peer)["bindings"]) == 1


def test_small_handle_is_told_from_an_equal_constant(hosts):
    origin, peer = hosts
    assert [send_tcp(origin, b"OPEN") for _ in range(7)][-1] == b"OK 7"
    send_tcp(origin, b"WRITE 7 7 " + LONG_TEXT)
    assert [binding["offset"] for binding in show_alert(peer)["bindings"]] == [6]


def test_state_from_an_earlier_connection_needs_no_token(hosts):
    origin, peer = hosts
    for command in (b"NOTE first", b"LIMIT 500", b"NOTE second", b"NOTE " + LONG_TEXT):
        send_tcp(origin, command)
    messages = [bytes.fromhex(message) for message in show_alert(peer)["messages"]]
    assert [message.split()[0] for message in messages] == [b"LIMIT", b"NOTE"]
    # By itself the second connection commits no violation.
    assert send_tcp(peer, messages[1].strip()) == b"OK"


@pytest.mark.parametrize(
    ("messages", "routes", "bindings"),
    [
        ([b"NOTE a\n"] * 4, [Route(index, listener_index=2 * index) for index in range(4)], []),
        ([b"", b"NOTE " + LONG_TEXT], [Route(login_number=8), Route()], []),
        ([b"LIMIT 50", b"0\nNOTE " + LONG_TEXT + b"\n"], [Route(0), Route(1)], []),
        ([b"LIMIT 500\n", b"NOTE " + LONG_TEXT + b"\n"], [], [Binding(1, 5, 200, 0, 1)]),
        ([b"OPEN\n", b"?" * 1024], [], [Binding(1, offset, 1, 0, 2) for offset in range(1024)]),
    ],
    ids=["absent listeners", "absent login", "split exploit", "replaced exploit", "1024 bindings"],
)
def test_forgery_is_refuted(hosts, messages, routes, bindings):
    assert submit_alert(hosts[0], messages, routes, bindings) == "refuted"
    assert [host.get_status()["filter_count"] for host in hosts] == [0, 0]
    assert send_tcp(hosts[0], b"OPEN") == b"OK 1"  # The replay has not reached the live service.
    assert submit_alert(hosts[0], [b"NOTE " + LONG_TEXT + b"\n"]) == "refuted"


def test_valid_alert_does_not_block_the_benign_bytes_that_its_bindings_replace(hosts):
    messages = [b"LIMIT 500\n", b"NOTE abcdefghijklmnopqrst\n"]
    bindings = [Binding(1, 5 + index, 1, 0, 2) for index in range(20)]
    assert submit_alert(hosts[0], messages, bindings=bindings) == "verified"
    for host in hosts:
        host.wait_for_filter_count()
        with socket.create_connection(("127.0.0.1", host.port), 30) as connection:
            reader = connection.makefile("rb")
            reader.readline()
            for message in messages:
                connection.sendall(message)
                assert reader.readline() == b"OK\n"
