"""TLS services on the kernel path, configured with only a name and a cgroup."""

import base64
import contextlib
import ctypes
import dataclasses
import os
import shutil
import socket
import ssl
import subprocess
import threading
from pathlib import Path

import pytest

from harness.cluster import PROBE_DIRECTORY, TOY_DIRECTORY, wait_until
from tests.system.attached_fleet import create_attached_fleet, install_tls_libraries
from tests.system.systemd_host import create_systemd_fleet
from tests.system.test_daemon_outbreak import public_directory  # noqa: F401
from tests.system.test_service_kinds import export_alert, send_benign_load
from toys import load_all_toys
from toys.client import count_failed_requests, read_bug_evidence, run_session
from toys.postgresql_module import daemon as postgresql
from toys.redis_module.commands import OVERFLOWING_TEXT

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the kernel path needs root")

TOYS = load_all_toys()
SEALS = TOYS["seals"]
[SEALS_TRIGGER] = SEALS.build_trigger().get_messages()
GNUTLS_CLIENT, GNUTLS_ENABLE_FALSE_START, GNUTLS_CRD_CERTIFICATE = 2, 256, 1
BENIGN_REQUEST = b"VERIFY 00\n"


class TlsClient:
    """Sends the end of its handshake in one segment with its first request."""

    def __init__(self, port, version=ssl.TLSVersion.TLSv1_3, source="127.0.0.1", protocol_count=0):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.maximum_version = version
        context.set_alpn_protocols([f"{index:0200}" for index in range(protocol_count)])
        self.input, self.output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.input, self.output)
        self.socket = socket.create_connection(("127.0.0.1", port), 60, (source, 0))
        self.complete_call(self.tls.do_handshake)

    def complete_call(self, function):
        while True:
            try:
                return function()
            except ssl.SSLWantReadError:
                self.socket.sendall(self.output.read())
                data = self.socket.recv(65536)
                self.input.write(data) if data else self.input.write_eof()

    def send_request(self, request):
        self.tls.write(request)
        self.socket.sendall(self.output.read())

    def read_reply(self):
        """Return an empty reply if the connection has ended."""
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            return self.complete_call(self.tls.read)
        return b""

    def exchange(self, request):
        self.send_request(request)
        return self.read_reply()


def attach_toy(fleet, host, toy, *arguments, **settings):
    fleet.add_service(host, [*toy.get_command(TOY_DIRECTORY), *arguments], **settings)


def wait_for_execution_filter(host):
    host.wait_for_status(
        lambda status: status["serving"] and status["services"][0]["covered_filter_count"] == 1
    )


def assert_serves_benign_sessions(toy, host):
    for session in toy.generate_benign_sessions(7, 20):
        assert count_failed_requests(toy, host.port, session) == 0


def list_probes(fleet):
    return {path.name for path in fleet.pin_directory.glob("tls_probes/*/*")}


@pytest.mark.parametrize("name", ["seals", "portal", "invoices"])
def test_one_trigger_on_a_busy_host_protects_its_peer(tmp_path, name):
    toy = TOYS[name]
    with create_attached_fleet(tmp_path, host_count=2) as fleet:
        origin, peer = fleet.hosts
        for host in fleet.hosts:
            attach_toy(fleet, host, toy, skip_screening="never")
        fleet.start()
        status = origin.get_service_status()
        assert status["tls_ports"] == [origin.port] and status["can_detect"]
        assert "cannot detect" not in str(origin.get_status()["warnings"])

        with send_benign_load(toy, origin):
            run_session(toy, origin.port, toy.build_trigger())
            wait_for_execution_filter(peer)
        assert export_alert(peer)[1]["messages"]
        evidence = read_bug_evidence(toy, peer.port)
        for variant in toy.generate_variants(5, 20):
            run_session(toy, peer.port, variant, timeout=5)
        assert_serves_benign_sessions(toy, peer)
        status = peer.get_service_status()
        assert status["guard"]["blocked_count"] == 20 and status["execution_hit_count"] == 0
        assert read_bug_evidence(toy, peer.port) == evidence
        assert fleet.services[peer].start_count == 1


def test_service_with_another_library_gets_its_filter_from_a_peer(tmp_path):
    toy = TOYS["permits"]
    with create_attached_fleet(tmp_path, host_count=2) as fleet:
        origin, peer = fleet.hosts
        origin.add_toy(toy, name="depot")
        attach_toy(fleet, peer, toy)
        fleet.start()
        status = peer.get_service_status()
        assert status["tls_ports"] == [peer.port] and not status["can_detect"]
        [warning] = [text for text in peer.get_status()["warnings"] if "cannot detect" in text]
        assert "neither OpenSSL nor GnuTLS" in warning

        run_session(toy, origin.port, toy.build_trigger())
        wait_for_execution_filter(peer)
        assert_serves_benign_sessions(toy, peer)
        run_session(toy, peer.port, toy.build_trigger())
        peer.wait_for_status(lambda status: status["services"][0]["execution_hit_count"] == 1)
        assert not peer.read_events("service_crashed")


def test_probes_follow_an_updated_library_and_end_with_the_attachment(tmp_path):
    toy = TOYS["seals"]
    with create_attached_fleet(tmp_path, host_count=2) as fleet:
        updated_host, other_host = fleet.hosts
        for host in fleet.hosts:
            attach_toy(fleet, host, toy)
        fleet.start()
        old_probes = list_probes(fleet)
        assert len(old_probes) == 1

        install_tls_libraries(fleet.library_directory)
        fleet.services[updated_host].kill()
        wait_until(lambda: len(list_probes(fleet)) == 2)
        updated_host.wait_until_serving()
        run_session(toy, updated_host.port, toy.build_trigger())
        other_host.wait_for_filter_count()

        config = other_host.config_path.read_text()
        other_host.config_path.write_text(config.partition("[[service]]")[0])
        other_host.run("config", "reload")
        wait_until(lambda: not old_probes & list_probes(fleet))
        assert len(list_probes(fleet)) == 1


def test_jvm_service_cannot_detect_and_gets_its_filter(tmp_path):
    plain_toy = TOYS["barcodes-jvm"]
    toy = dataclasses.replace(plain_toy, uses_tls=True)
    with create_attached_fleet(tmp_path, host_count=2) as fleet:
        origin, peer = fleet.hosts
        origin.add_toy(plain_toy, name="depot")
        java, *arguments = toy.get_command(TOY_DIRECTORY)
        store_path = tmp_path / "depot.p12"
        options = "-genkeypair -keyalg EC -alias depot -dname CN=depot -storepass toy-secret"
        keytool = Path(java).with_name("keytool")
        subprocess.run([keytool, *options.split(), "-keystore", store_path], check=True)
        properties = [f"keyStore={store_path}", "keyStorePassword=toy-secret"]
        fleet.add_service(peer, [java, *(f"-Djavax.net.ssl.{p}" for p in properties), *arguments])
        fleet.start()
        status = peer.get_service_status()
        assert status["tls_ports"] == [peer.port] and not status["can_detect"]
        run_session(plain_toy, origin.port, toy.build_trigger())
        wait_for_execution_filter(peer)
        assert_serves_benign_sessions(toy, peer)
        run_session(toy, peer.port, toy.build_trigger())
        peer.wait_for_status(lambda status: status["services"][0]["execution_hit_count"] == 1)


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_detects_and_screens_on_connections_whose_start_has_left_the_rings(tmp_path, version):
    with create_attached_fleet(tmp_path, host_count=2) as fleet:
        for host in fleet.hosts:
            attach_toy(fleet, host, SEALS, capture_bytes=262144, skip_screening="never")
        fleet.start()
        # The ClientHello is longer than what a socket retains.
        clients = [TlsClient(host.port, version, protocol_count=8) for host in fleet.hosts]
        for host, client in zip(fleet.hosts, clients):
            for _ in range(100):
                assert TlsClient(host.port, version, protocol_count=8).exchange(BENIGN_REQUEST)
            for _ in range(2000):
                assert client.exchange(BENIGN_REQUEST).startswith(b"OK")
        clients[0].exchange(SEALS_TRIGGER)
        peer = fleet.hosts[1]
        wait_for_execution_filter(peer)
        assert clients[1].exchange(BENIGN_REQUEST).startswith(b"OK")
        counters = peer.get_service_status()["guard"]
        assert counters["capture_gap_count"] > 0
        assert (counters["screened_frame_count"], counters["unscreened_frame_count"]) == (1, 0)


def send_with_false_start(port, source, request):
    """TLS 1.2, with the request in the segment of the key exchange. Return the reply."""
    gnutls = ctypes.CDLL("libgnutls.so.30")
    session, credentials = ctypes.c_void_p(), ctypes.c_void_p()
    reply = ctypes.create_string_buffer(100)
    gnutls.gnutls_certificate_allocate_credentials(ctypes.byref(credentials))
    gnutls.gnutls_init(ctypes.byref(session), GNUTLS_CLIENT | GNUTLS_ENABLE_FALSE_START)
    gnutls.gnutls_priority_set_direct(session, b"NORMAL:-VERS-TLS1.3", None)
    gnutls.gnutls_credentials_set(session, GNUTLS_CRD_CERTIFICATE, credentials)
    with socket.create_connection(("127.0.0.1", port), None, (source, 0)) as connection:
        output, relay = socket.socketpair()
        gnutls.gnutls_transport_set_int2(session, connection.fileno(), output.fileno())
        hello_relay = threading.Thread(target=lambda: connection.sendall(relay.recv(65536)))
        hello_relay.start()
        assert gnutls.gnutls_handshake(session) == 0
        hello_relay.join()
        gnutls.gnutls_record_send(session, request, ctypes.c_size_t(len(request)))
        connection.sendall(relay.recv(65536))
        gnutls.gnutls_record_recv(session, reply, ctypes.c_size_t(len(reply) - 1))
    return reply.value


def test_screens_a_request_in_the_last_segment_of_the_handshake(tmp_path):
    with create_attached_fleet(tmp_path, host_count=1) as fleet:
        [host] = fleet.hosts
        attach_toy(fleet, host, SEALS, skip_screening="never")
        fleet.start()
        TlsClient(host.port).exchange(SEALS_TRIGGER)
        wait_for_execution_filter(host)
        assert TlsClient(host.port).exchange(SEALS_TRIGGER) == b""

        # The secret follows the segment, so it is divided, but only for an attacker's address.
        assert send_with_false_start(host.port, "127.0.0.1", SEALS_TRIGGER) == b""
        for source, unscreened_count in [("127.0.0.1", 0), ("127.9.0.1", 1)]:
            assert send_with_false_start(host.port, source, BENIGN_REQUEST).startswith(b"OK")
            status = host.get_service_status()
            assert status["guard"]["unscreened_frame_count"] == unscreened_count
        assert (status["guard"]["blocked_count"], status["execution_hit_count"]) == (2, 0)


def test_no_secret_reaches_a_file_or_the_status(tmp_path):
    key_log_path = tmp_path / "key.log"
    with create_attached_fleet(tmp_path, host_count=1) as fleet:
        [host] = fleet.hosts
        attach_toy(fleet, host, SEALS)
        fleet.start()
        command = ["openssl", "s_client", "-quiet", "-keylogfile", key_log_path, host.listen]
        subprocess.run(command, input=SEALS_TRIGGER, capture_output=True, timeout=60)
        wait_for_execution_filter(host)
        paths = [path for path in host.directory.rglob("*") if path.is_file()]
        content = b"".join(path.read_bytes() for path in paths) + str(host.get_status()).encode()
    secrets = [line.split()[2] for line in key_log_path.read_text().splitlines() if "_" in line]
    assert len(secrets) == 5
    for secret in secrets:
        assert secret.encode() not in content and bytes.fromhex(secret) not in content


def test_service_that_requires_a_client_certificate_refutes_no_alert(tmp_path):
    toy = TOYS["invoices"]
    with create_attached_fleet(tmp_path, host_count=2) as fleet:
        origin, peer = fleet.hosts
        attach_toy(fleet, origin, toy)
        attach_toy(fleet, peer, toy, "mutual")
        fleet.cluster.start()
        run_session(toy, origin.port, toy.build_trigger())
        peer.wait_for_status(lambda status: status["sandbox_check_count"] > 0)
        assert peer.get_service_status()["refuted_check_count"] == 0
        peer.wait_for_status(lambda status: "client certificate" in str(status["warnings"]))
        assert origin.get_service_status()["can_detect"]
        assert not peer.get_service_status()["can_detect"]
        assert "requires a certificate" in str(peer.get_status()["warnings"])


def test_service_with_optional_client_certificates_can_detect(tmp_path):
    source = """import socket, ssl, sys
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain(*sys.argv[2:4])
context.verify_mode = ssl.CERT_OPTIONAL
listener = context.wrap_socket(socket.create_server(("127.0.0.1", int(sys.argv[1]))), True)
while True:
    try:
        listener.accept()[0].recv(1)
    except OSError:
        pass
"""
    (tmp_path / "server.py").write_text(source)
    arguments = TOYS["invoices"].get_command(TOY_DIRECTORY)[1:]
    with create_attached_fleet(tmp_path, host_count=1) as fleet:
        (host,) = fleet.hosts
        fleet.add_service(host, ["/usr/bin/python3", tmp_path / "server.py", *arguments])
        fleet.start()
        status = host.get_service_status()
        assert status["tls_ports"] == [host.port] and status["can_detect"]


def test_undecryptable_input_passes_only_with_a_lease(tmp_path):
    with create_attached_fleet(tmp_path, host_count=3) as fleet:
        host, *other_hosts = fleet.hosts
        attach_toy(fleet, host, SEALS, gate_policy="screen")
        early_client = TlsClient(host.port)
        assert early_client.exchange(BENIGN_REQUEST)
        other_hosts[0].add_toy(SEALS, name="depot")
        fleet.start()
        run_session(SEALS, other_hosts[0].port, SEALS.build_trigger())
        wait_for_execution_filter(host)
        assert early_client.exchange(BENIGN_REQUEST).startswith(b"OK")

        for other_host in other_hosts:
            other_host.stop()
        host.wait_for_status(lambda status: status["services"][0]["gate"] == "screening")
        early_client.send_request(SEALS_TRIGGER)
        assert TlsClient(host.port).exchange(BENIGN_REQUEST).startswith(b"OK")
        assert host.get_service_status()["execution_hit_count"] == 0

        fleet.cluster.start(other_hosts)
        host.wait_for_status(lambda status: status["services"][0]["execution_hit_count"] == 1)
        assert host.get_service_status()["guard"]["blocked_count"] == 0


@pytest.mark.parametrize("version", ["TLSv1.2", "TLSv1.3"])
def test_one_trigger_after_starttls_protects_postgresql(public_directory, version):  # noqa: F811
    with create_attached_fleet(public_directory, host_count=2) as fleet:
        origin, peer = fleet.hosts
        for host in fleet.hosts:
            directory = public_directory / host.directory.name
            directory.mkdir()
            directory.chmod(0o777)
            settings = postgresql.create_instance(directory, TOY_DIRECTORY)
            options = "req -x509 -newkey rsa:2048 -nodes -subj /CN=depot -keyout key -out chain"
            command = [*postgresql.USER_PREFIX, "openssl", *options.split()]
            subprocess.run(command, cwd=directory, check=True)
            options = [f"--ssl_cert_file={directory}/chain", f"--ssl_key_file={directory}/key"]
            options += ["--ssl=on", f"--ssl_max_protocol_version={version}"]
            command, replica = settings["command"] + options, settings["replica"]
            fleet.add_service(host, command, replica=replica, skip_screening="never")
        fleet.start()
        query = "SELECT version FROM pg_stat_ssl WHERE pid = pg_backend_pid()"
        assert postgresql.run_psql(origin.port, query) == version

        postgresql.send_trigger(origin.port)
        wait_for_execution_filter(peer)
        postgresql.send_variants(peer.port, seed=1)
        assert postgresql.request_checksum(peer.port, b"A") == "65"
        status = peer.get_service_status()
        assert (status["guard"]["blocked_count"], status["execution_hit_count"]) == (5, 0)
        assert status["tls_ports"] == [] and origin.get_service_status()["can_detect"]


NGINX_SETUP_SCRIPT = f"""
mkdir -p {PROBE_DIRECTORY} /etc/systemd/system/nginx.service.d
cp /usr/lib/x86_64-linux-gnu/libssl.so.3 {PROBE_DIRECTORY}
cat >/etc/systemd/system/nginx.service.d/toy.conf <<END
[Service]
Environment=LD_LIBRARY_PATH={PROBE_DIRECTORY} LD_PRELOAD=/usr/lib/nginx-parcel.so
END
openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=depot.test \\
  -keyout /etc/ssl/private/depot.key -out /etc/ssl/certs/depot.pem
echo clerk:65 >/etc/nginx/users
cat >/etc/nginx/sites-enabled/default <<END
server {{
  listen 80;
  listen 443 ssl;
  ssl_certificate /etc/ssl/certs/depot.pem;
  ssl_certificate_key /etc/ssl/private/depot.key;
  auth_basic parcel;
  auth_basic_user_file /etc/nginx/users;
  location / {{ empty_gif; }}
}}
END
"""


def send_password(host, password):
    """Return the HTTP status, or an empty string."""
    with host.enter_network():
        client = TlsClient(443)
    credentials = base64.b64encode(b"clerk:" + password.rstrip(b"\0"))
    request = b"GET / HTTP/1.1\r\nHost: depot\r\nAuthorization: Basic %b\r\n\r\n" % credentials
    return client.exchange(request)[9:12]


def test_one_trigger_protects_every_adopted_nginx(package_path, tmp_path):
    with create_systemd_fleet(package_path, tmp_path, host_count=2) as hosts:
        origin, peer = hosts
        for host in hosts:
            shutil.copy(TOY_DIRECTORY / "nginx-parcel.so", host.root / "usr/lib")
            host.run_shell(NGINX_SETUP_SCRIPT)
            host.start_unit("nginx tocsin")
        for host in hosts:
            host.run("service", "adopt", "nginx", "--apply", "--mode", "enforce")
            setting = 'skip_screening = "never"'
            host.run_shell(f"sed -i '/^unit = /a {setting}' /etc/tocsin/tocsin.toml")
            host.run("config", "reload")
        for host in hosts:
            host.wait_for_status(lambda s: s["serving"] and s["services"][0]["can_verify"])
            status = host.get_service_status()
            assert status["tls_ports"] == [443] and status["can_detect"]
        assert len({host.get_service_status()["build_id"] for host in hosts}) == 1

        assert send_password(origin, OVERFLOWING_TEXT) == b""
        wait_for_execution_filter(peer)
        for filler in b"xyz":
            assert send_password(peer, OVERFLOWING_TEXT.replace(b"A", bytes([filler]))) == b""
        assert send_password(peer, b"A") == b"200"
        status = peer.get_service_status()
        assert (status["guard"]["blocked_count"], status["execution_hit_count"]) == (3, 0)
