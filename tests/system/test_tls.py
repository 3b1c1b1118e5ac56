"""The guard terminates TLS and encrypts again, and replicas never see the service's key."""

import contextlib
import hashlib
import json
import os
import random
import signal
import socket
import ssl
import struct
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import run_tocsin, wait_until

SERVICE_PATH = Path(__file__).with_name("tls_service.py")


def create_identity(directory, algorithm="rsa:2048"):
    directory.mkdir(exist_ok=True)
    paths = {name: directory / f"{name}.pem" for name in ("certificate", "key")}
    command = ["openssl", "req", "-x509", "-nodes", "-newkey", algorithm, "-subj", "/CN=depot.test"]
    command += ["-out", paths["certificate"], "-keyout", paths["key"]]
    subprocess.run(command, check=True, capture_output=True)
    return paths


def add_tls_service(host, *options, **settings):
    paths = create_identity(host.directory / "tls")
    command = [sys.executable, SERVICE_PATH, "{port}", *paths.values(), *options]
    host.add_service(name="tls", listen=host.listen, command=command, tls=paths, **settings)
    return paths


@contextlib.contextmanager
def connect(host, protocols=(), version=ssl.TLSVersion.TLSv1_3, header=b"", greeting=b"hello\n"):
    """Verify the service's own certificate, and read its greeting."""
    context = ssl.create_default_context(cafile=host.directory / "tls/certificate.pem")
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    context.maximum_version = version
    if protocols:
        context.set_alpn_protocols(protocols)
    plain_connection = socket.create_connection(("127.0.0.1", host.port), 30)
    plain_connection.sendall(header, socket.MSG_MORE)
    options = {"server_hostname": "depot.test", "suppress_ragged_eofs": False}
    with context.wrap_socket(plain_connection, **options) as connection:
        with connection.makefile("rb") as reader:
            assert reader.readline() == greeting
            yield connection, reader


def send_command(host, command, **options):
    with connect(host, **options) as (connection, reader):
        connection.sendall(command + b"\n")
        return reader.readline().strip()


def send_request_and_close_notify(host, **options):
    """Without close_notify, the service's alert is reset, so `sigpipe` ends it even unguarded."""
    with connect(host, **options) as (connection, reader):
        connection.sendall(b"request\n")
        reply = reader.readline().strip()
        connection.unwrap()
        return reply


@pytest.fixture
def host(create_cluster):
    (host,) = cluster = create_cluster(1)
    add_tls_service(host)
    cluster.start()
    return host


def test_service_receives_the_server_name_and_the_application_protocol(host):
    assert send_command(host, b"request") == b"depot.test None"
    assert send_command(host, b"request", protocols=["h2"]) == b"depot.test h2"
    assert send_command(host, b"request", protocols=["h2", "http/1.1"]) == b"depot.test http/1.1"


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_service_chooses_the_application_protocol(host, version):
    for offer, expected in 2 * [(["grpc-exp", "h2"], "h2"), (["grpc-exp"], None)]:
        with connect(host, offer, version) as (connection, reader):
            assert connection.selected_alpn_protocol() == expected
            connection.sendall(b"request\n")
            assert reader.readline().decode() == f"depot.test {expected}\n"


@pytest.mark.parametrize("protocols", [[], ["h2"], ["h2", "http/1.1"]])
def test_service_that_requires_tls13_serves_no_earlier_version(create_cluster, protocols):
    (host,) = cluster = create_cluster(1)
    add_tls_service(host, "tls13")
    cluster.start()
    for _ in range(2):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            send_command(host, b"request", protocols=protocols, version=ssl.TLSVersion.TLSv1_2)
        assert send_command(host, b"request", protocols=protocols).startswith(b"depot.test")


@pytest.mark.parametrize("protocols", [[], ["h2"], ["h2", "http/1.1"]])
def test_service_serves_no_client_of_a_cipher_that_it_refuses(create_cluster, protocols):
    (host,) = cluster = create_cluster(1)
    paths = add_tls_service(host, "one_cipher")
    cluster.start()
    context = ssl.create_default_context(cafile=paths["certificate"])
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_ciphers("ECDHE-RSA-AES128-GCM-SHA256")
    context.set_alpn_protocols(protocols)
    with (
        socket.create_connection(("127.0.0.1", host.port), 30) as plain_connection,
        contextlib.suppress(ssl.SSLError, ConnectionError),
        context.wrap_socket(plain_connection, server_hostname="depot.test") as connection,
    ):
        assert connection.recv(64) == b""
    context.set_ciphers("ECDHE-RSA-AES128-GCM-SHA256:ECDHE-RSA-AES256-GCM-SHA384")
    plain_connection = socket.create_connection(("127.0.0.1", host.port), 30)
    with context.wrap_socket(plain_connection, server_hostname="depot.test") as connection:
        assert connection.recv(64) == b"hello\n"


def test_service_that_ignores_http1_loses_no_greeting(create_cluster):
    (host,) = cluster = create_cluster(1)
    add_tls_service(host, "h2", "numbered")
    cluster.start()
    send_command(host, b"request", protocols=["h2", "http/1.1"], greeting=b"1 hello\n")


def test_service_that_ignores_http1_is_offered_the_other_protocols(create_cluster):
    (host,) = cluster = create_cluster(1)
    add_tls_service(host, "h2")
    cluster.start()
    assert send_command(host, b"request", protocols=["h2", "http/1.1"]) == b"depot.test h2"


@pytest.mark.parametrize("trusts_certificate", [True, False])
def test_negotiation_resets_no_connection_to_the_service(create_cluster, trusts_certificate):
    (host,) = cluster = create_cluster(1)
    add_tls_service(host, "h2", "sigpipe")
    cluster.start()
    if trusts_certificate:
        protocols = ["h2", "http/1.1"]
    else:
        protocols = ["h2"]
        context = ssl.create_default_context()
        context.set_alpn_protocols(protocols)
        plain_connection = socket.create_connection(("127.0.0.1", host.port), 30)
        with pytest.raises(ssl.SSLCertVerificationError):
            context.wrap_socket(plain_connection, server_hostname="depot.test")
    with connect(host, protocols):
        assert not host.read_events("service_stopped")


def test_stalled_handshake_releases_a_serial_service_and_can_still_complete(create_cluster):
    (host,) = cluster = create_cluster(1)
    add_tls_service(host, "sigpipe")
    cluster.start()
    context = ssl.create_default_context(cafile=host.directory / "tls/certificate.pem")
    context.set_alpn_protocols(["h2"])
    input_buffer, output_buffer = ssl.MemoryBIO(), ssl.MemoryBIO()
    stream = context.wrap_bio(input_buffer, output_buffer, server_hostname="depot.test")
    with socket.create_connection(("127.0.0.1", host.port), 30) as connection:

        def read_record():
            with contextlib.suppress(ssl.SSLWantReadError):
                return stream.read()
            connection.sendall(output_buffer.read())
            input_buffer.write(connection.recv(65536))
            return None

        assert read_record() is None  # Sends only the ClientHello.
        assert send_request_and_close_notify(host, protocols=["h2"]) == b"depot.test h2"
        assert wait_until(read_record) == b"hello\n"
        stream.write(b"request\n")
        assert wait_until(read_record) == b"depot.test h2\n"
        assert not host.read_events("service_stopped")


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_stalled_handshake_discards_no_greeting(create_cluster, version):
    (host,) = cluster = create_cluster(1)
    add_tls_service(host, "sigpipe", "numbered")
    cluster.start()
    context = ssl.create_default_context(cafile=host.directory / "tls/certificate.pem")
    context.set_alpn_protocols(["h2"])
    context.maximum_version = version
    input_buffer, output_buffer = ssl.MemoryBIO(), ssl.MemoryBIO()
    stream = context.wrap_bio(input_buffer, output_buffer, server_hostname="depot.test")
    with socket.create_connection(("127.0.0.1", host.port), 30) as connection:

        def read_record():
            with contextlib.suppress(ssl.SSLWantReadError):
                return stream.read()
            connection.sendall(output_buffer.read())
            input_buffer.write(connection.recv(65536))
            return None

        assert read_record() is None  # Sends only the ClientHello.
        assert send_request_and_close_notify(host, greeting=b"1 hello\n") == b"depot.test None"
        assert wait_until(read_record).startswith(b"2 ")
        assert not host.read_events("service_stopped")


def test_handshake_waits_for_a_late_service_like_other_input(create_cluster):
    (host,) = cluster = create_cluster(1)
    add_tls_service(host, "late")
    cluster.start()
    with ThreadPoolExecutor(1) as executor:
        reply = executor.submit(send_command, host, b"request", protocols=["h2"])
        wait_until(lambda: host.get_service_status()["guard"]["waiting_session_count"] == 1)
        os.kill(host.get_service_status()["pid"], signal.SIGUSR1)
        assert reply.result() == b"depot.test h2"


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_transfers_of_every_size_arrive_intact(host, version):
    with connect(host, version=version) as (connection, reader):
        for size in (1, 16383, 16384, 16385, 262144 - 12, 262144, 20_000_000, 5):
            data = random.Random(size).randbytes(size)
            connection.sendall(b"echo %d\n%b" % (size, data))
            assert reader.read(size + 1) == data + b"\n"


def test_each_side_can_tell_a_close_from_a_truncation(host):
    assert send_command(host, b"quit") == b""
    with pytest.raises(ssl.SSLError, match="EOF"):
        send_command(host, b"vanish")
    with connect(host) as (connection, _):
        connection.sendall(b"end first\n123")
        connection.unwrap()
    with connect(host) as (connection, _):
        connection.sendall(b"end second\n123")
    wait_until(lambda: send_command(host, b"endings").count(b",") == 1)
    assert send_command(host, b"endings") == b"first close_notify after 3,second truncated"


def test_proxy_headers_precede_both_handshakes(create_cluster):
    (host,) = cluster = create_cluster(1)
    add_tls_service(host, "proxy", client_address="proxy-v1", trusted_proxies=["127.0.0.0/8"])
    cluster.start()
    header = b"PROXY TCP4 192.0.2.7 192.0.2.1 4000 443\r\n"
    reply = send_command(host, b"request", header=header, greeting=b"hello 192.0.2.7\n")
    assert reply == b"depot.test None"


def test_failed_handshakes_are_counted_and_delay_no_other_client(host):
    with socket.create_connection(("127.0.0.1", host.port), 30) as silent_connection:
        silent_connection.sendall(b"\x16\x03\x01\x02")
        with socket.create_connection(("127.0.0.1", host.port), 30) as connection:
            connection.sendall(b"GET / HTTP/1.1\r\n\r\n")
            assert b"hello" not in connection.recv(100)
        assert send_command(host, b"request") == b"depot.test None"
    wait_until(lambda: host.get_service_status()["guard"]["tls_failure_count"] == 2)


def test_concurrent_handshakes_survive_resets_and_certificate_reloads(host):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE

    def run_client(index):
        plain_connection = socket.create_connection(("127.0.0.1", host.port), 60)
        with context.wrap_socket(plain_connection, do_handshake_on_connect=False) as connection:
            if index % 2:  # The reset arrives while a thread processes the ClientHello.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                connection.setblocking(False)
                with contextlib.suppress(ssl.SSLWantReadError):
                    connection.do_handshake()
                return
            connection.sendall(b"echo 4\n%04d" % index)
            with connection.makefile("rb") as reader:
                assert reader.read(11) == b"hello\n%04d\n" % index

    with ThreadPoolExecutor(16) as executor:
        for algorithm in ("ed25519", "rsa:2048", "ed25519"):
            create_identity(host.directory / "tls", algorithm)
            results = executor.map(run_client, range(200))
            host.run("config", "reload")
            list(results)


def test_reload_applies_a_renewed_certificate_and_refuses_a_wrong_key(host):
    with connect(host) as (connection, reader):
        paths = create_identity(host.directory / "tls", "ed25519")
        host.run("config", "reload")
        connection.sendall(b"echo 2\nok")
        assert reader.readline() == b"ok\n"
    paths["key"].write_bytes(create_identity(host.directory / "other")["key"].read_bytes())
    for command in ("check", "reload"):
        error = host.run("config", command, check=False).stderr
        assert f'tls.key="{paths["key"]}": the key does not belong to the certificate' in error
    assert send_command(host, b"request") == b"depot.test None"


@pytest.mark.parametrize("name", ["key.pem", "copy.pem"])
def test_replica_has_another_key_even_if_its_directory_is_listed(create_cluster, name):
    cluster = create_cluster(2)
    for host in cluster:
        path = host.directory / "tls" / name
        replica = {"files": [path.parent], "probe_request": f"digest {path}\n"}
        key = add_tls_service(host, replica=replica)["key"].read_bytes()
        path.write_bytes(key)
    cluster.start()
    live_digest = hashlib.sha256(key).hexdigest()
    assert send_command(host, f"digest {path}".encode()).decode() == live_digest
    greeting, replica_digest, _ = host.query("service", "test", "tls")["reply"].split("\\x0a")
    assert greeting == "hello" and len(replica_digest) == 64 and replica_digest != live_digest
    assert len({host.get_service_status()["build_id"] for host in cluster}) == 1


@pytest.mark.parametrize("line_ending", [b"\n", b"\r\n"])
def test_replica_lacks_a_copy_of_the_key_that_a_renewal_has_replaced(create_cluster, line_ending):
    (host,) = cluster = create_cluster(1)
    path = host.directory / "tls" / "copy.pem"
    replica = {"files": [path.parent], "probe_request": "request\n"}
    key = add_tls_service(host, replica=replica)["key"].read_bytes().replace(b"\n", line_ending)
    path.write_bytes(key)
    cluster.start()
    create_identity(path.parent)
    host.config_path.write_text(host.config_path.read_text().replace('"request', f'"digest {path}'))
    host.run("config", "reload")

    def check_replica(start_count):
        wait_until(lambda: len(host.read_events("service_started")) == start_count)
        replica_digest = host.query("service", "test", "tls")["reply"].split("\\x0a")[1]
        assert len(replica_digest) == 64 and replica_digest != hashlib.sha256(key).hexdigest()

    check_replica(2)
    host.run("service", "restart", "tls")
    check_replica(3)
    assert len({event["build_id"] for event in host.read_events("service_started")}) == 1


def test_candidate_replica_lacks_the_key_that_a_renewal_has_replaced(create_cluster):
    (host,) = cluster = create_cluster(1)
    path = host.directory / "tls" / "copy.pem"
    replica = {"files": [path.parent], "probe_request": f"digest {path}\n"}
    key = add_tls_service(host, replica=replica)["key"].read_bytes()
    path.write_bytes(key)
    cluster.start()
    create_identity(path.parent)
    command = ["service", "test", "tls", "--json", "-c", host.config_path, "--", sys.executable]
    replica_digest = json.loads(run_tocsin(*command).stdout)["reply"].split("\\x0a")[1]
    assert len(replica_digest) == 64 and replica_digest != hashlib.sha256(key).hexdigest()
