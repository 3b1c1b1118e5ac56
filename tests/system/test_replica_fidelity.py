"""A replica runs what the live service runs: the same handshake, account and numbers."""

import http.client
import json
import shutil
import socket
import ssl
import subprocess
from pathlib import Path

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.test_tls import create_identity

SERVER_PATH = Path(__file__).with_name("data") / "barcode_server.js"
ADDON_PATH = TOY_DIRECTORY / "barcodes-node.so"
# The library's buffer has 80 bytes, and the return address becomes unmapped.
TRIGGER = "A" * 88 + "BBBBBBBB"
VARIANT = "C" * 90 + TRIGGER
LOGIN_BODY = '{"password": "replicaonly"}'
LOGIN = f"POST /login HTTP/1.1\r\nHost: a\r\nContent-Length: {len(LOGIN_BODY)}\r\n\r\n{LOGIN_BODY}"
HTTP2_CLIENT = """
const session = require("http2").connect(process.argv[1], {rejectUnauthorized: false});
session.on("error", () => {}).on("remoteSettings", () => {
  const request = session.request({":method": "POST", ":path": "/encode"});
  request.on("error", () => {}).on("close", () => session.destroy()).pipe(process.stdout);
  request.end(process.argv[2]);
});
"""

pytestmark = pytest.mark.skipif(not shutil.which("node"), reason="Node.js is not installed")


def add_barcode_service(host, mode):
    accounts_path, seed_path = host.directory.parent / "accounts", host.directory.parent / "seed"
    accounts_path.write_text("toypassword")
    seed_path.write_text("replicaonly")
    identity = create_identity(host.directory / "tls") if mode != "plain" else {}
    paths = identity.values() or ["-", "-"]
    host.add_service(
        name="barcodes",
        listen=host.listen,
        command=["node", SERVER_PATH, ADDON_PATH, accounts_path, *paths, mode, "{port}"],
        skip_screening="never",
        replica={
            "files": [SERVER_PATH, ADDON_PATH, *Path("/usr/share").glob("nodejs")],
            "seed_data": [{"source": seed_path, "destination": accounts_path}],
            "login": [LOGIN],
        },
        **({"tls": identity} if identity else {}),
    )


def start_hosts(create_cluster, mode="plain", host_count=1):
    cluster = create_cluster(host_count)
    for host in cluster:
        add_barcode_service(host, mode)
    cluster.start()
    for host in cluster:
        host.wait_for_status(lambda status: status["services"][0]["can_verify"])
    return cluster.hosts


def read_alert_version(host):
    (event,) = host.read_events("alert_raised")
    path = host.directory / "exported.alert"
    host.run("alert", "export", event["alert_id"], "--output", path)
    return path.read_bytes()[4]


def connect(host, source="127.0.0.1"):
    return http.client.HTTPConnection("127.0.0.1", host.port, 60, (source, 0))


def send_request(connection, path, **body):
    """Return the reply, or None if the connection ends."""
    try:
        connection.request("POST", path, json.dumps(body))
        response = connection.getresponse()
        # Node.js sends this if it has received the headers of a request whose body is blocked.
        if response.status == 400:
            return None
        assert response.status == 200
        return response.read().decode()
    except (ConnectionError, ssl.SSLError):
        return None


def wait_for_alert(host):
    wait_until(lambda: host.read_events("alert_raised") or host.read_events("crash_unexplained"))
    assert not host.read_events("crash_unexplained")
    host.wait_for_filter_count()
    host.wait_until_serving()


def assert_blocked_count(host, expected_count):
    assert host.get_service_status()["guard"]["blocked_count"] == expected_count
    assert not host.read_events("execution_filter_hit")


def protect_host(host):
    send_request(connect(host, "127.0.1.1"), "/encode", text=TRIGGER)
    wait_for_alert(host)


def open_handle(connection, **body):
    return json.loads(send_request(connection, "/open", **body))["handle"]


def test_quantities_are_screened_as_the_client_sent_them(create_cluster):
    origin, host = start_hosts(create_cluster, host_count=2)
    # The replicas have neither request, and their stock of 5000 overflows as a length.
    open_handle(connect(host, "127.0.3.1"), is_skip=True)
    send_request(connect(host, "127.0.3.1"), "/stock", used=4500)
    protect_host(origin)
    host.wait_for_filter_count()
    connection = connect(host, "127.0.2.1")
    handle = open_handle(connection)
    assert json.loads(send_request(connection, "/stock")) == {"stock": 500}
    assert send_request(connection, "/print", length=500)
    assert send_request(connection, "/handle-print", handle=handle, length=500)
    assert send_request(connection, "/print-hundreds", length=500)
    assert_blocked_count(host, 0)


def test_quantity_is_served_if_an_earlier_reply_held_its_predecessor(create_cluster):
    origin, host = start_hosts(create_cluster, host_count=2)
    send_request(connect(host, "127.0.3.1"), "/stock", used=4502)
    protect_host(origin)
    host.wait_for_filter_count()
    connection = connect(host, "127.0.2.1")
    assert json.loads(send_request(connection, "/stock")) == {"stock": 498}
    assert json.loads(send_request(connection, "/stock", used=-1)) == {"stock": 499}
    assert send_request(connection, "/print-stock", length=499)
    assert_blocked_count(host, 0)


def test_variant_is_blocked_if_its_session_has_consecutive_handles(create_cluster):
    origin, host = start_hosts(create_cluster, host_count=2)
    for _ in range(10):
        open_handle(connect(host, "127.0.3.1"))
    protect_host(origin)
    host.wait_for_filter_count()
    connection = connect(host, "127.0.4.1")
    handles = [json.loads(send_request(connection, "/open-wide"))["handle"] for _ in range(8)]
    send_request(connection, "/use-wide", handle=handles[1], text=VARIANT)
    assert_blocked_count(host, 1)


def test_variants_are_blocked_if_they_repeat_a_number_or_need_a_login(create_cluster):
    origin, host = start_hosts(create_cluster, host_count=2)
    for _ in range(5):
        open_handle(connect(host, "127.0.3.1"), is_skip=True)
    protect_host(origin)
    host.wait_for_filter_count()
    # A replica's handle is a harmless length, and the live one overflows.
    for index, path in enumerate(["/print", "/handle-print"]):
        connection = connect(host, f"127.0.{4 + index}.1")
        handle = open_handle(connection)
        assert send_request(connection, path, handle=handle, length=handle) is None
    connection = connect(host, "127.0.6.1")
    assert send_request(connection, "/use", handle=open_handle(connection), text=VARIANT) is None

    connection = connect(host, "127.0.7.1")
    token = send_request(connection, "/login", password="toypassword")
    assert send_request(connection, "/private", token=token, text="Hull")
    assert send_request(connect(host, "127.0.7.1"), "/private", token=token, text=VARIANT) is None
    # The replica login does not hide a variant in the login itself.
    connection = connect(host, "127.0.8.1")
    assert send_request(connection, "/login", password="toypassword", text=VARIANT) is None
    assert_blocked_count(host, 5)


def connect_tls(host):
    context = ssl.create_default_context(cafile=host.directory / "tls/certificate.pem")
    connection = http.client.HTTPConnection("depot.test")
    plain_socket = socket.create_connection(("127.0.0.1", host.port), 60)
    connection.sock = context.wrap_socket(plain_socket, server_hostname="depot.test")
    return connection


@pytest.mark.parametrize("mode, expected_version", [("tls", 1), ("rsa", 1), ("named", 3)])
def test_tls_exploit_gives_an_alert_in_the_oldest_format(create_cluster, mode, expected_version):
    (host,) = start_hosts(create_cluster, mode)
    send_request(connect_tls(host), "/encode", text=TRIGGER)
    wait_for_alert(host)
    assert read_alert_version(host) == expected_version
    assert send_request(connect_tls(host), "/encode", text="Hull")
    assert send_request(connect_tls(host), "/encode", text=VARIANT) is None
    assert_blocked_count(host, 1)


def test_http2_exploit_after_the_greeting_gives_an_alert_and_is_screened(create_cluster):
    (host,) = start_hosts(create_cluster, "http2")

    def send_text(text):
        url, body = f"https://{host.listen}", json.dumps({"text": text})
        command = ["node", "-e", HTTP2_CLIENT, url, body]
        return subprocess.run(command, capture_output=True, timeout=60).stdout

    send_text(TRIGGER)
    wait_for_alert(host)
    assert read_alert_version(host) < 3
    assert send_text("Hull")
    assert not send_text(VARIANT)
    assert_blocked_count(host, 1)


def test_query_is_served_if_only_the_token_of_the_replica_needs_an_escape(create_cluster):
    origin, host = start_hosts(create_cluster, host_count=2)
    query = "token=" + send_request(connect(host), "/query-login")
    protect_host(origin)
    host.wait_for_filter_count()
    assert send_request(connect(host), "/query", query=query, text="box") is not None
    assert send_request(connect(host), "/raw-query", query=query) is not None
