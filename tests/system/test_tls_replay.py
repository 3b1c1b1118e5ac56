"""Replays and proofs over TLS."""

import base64
import shutil

import pytest

from harness.cluster import TOY_DIRECTORY
from tests.system.attached_fleet import create_attached_fleet
from tests.system.test_tls_attached import TlsClient

# Its reply tells whether a flight of the client has arrived while it was still computing.
SERVER_SOURCE = """
import contextlib, select, socket, ssl, sys, time
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain(f"{sys.argv[2]}/tls-certificate.pem", f"{sys.argv[2]}/tls-key.pem")
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    with contextlib.suppress(OSError), listener.accept()[0] as client:
        received, sent = ssl.MemoryBIO(), ssl.MemoryBIO()
        tls = context.wrap_bio(received, sent, server_side=True)
        reply = b"WAITED"
        while data := client.recv(65536):
            received.write(data)
            with contextlib.suppress(ssl.SSLWantReadError):
                tls.read()
                tls.write(reply)
            client.sendall(sent.read())
            end_time = time.process_time() + 0.03
            while time.process_time() < end_time:
                if select.select([client], [], [], 0)[0]:
                    reply = b"EARLY"
                    break
"""
CONFIGURATION = """daemon off; master_process off; pid %(directory)s/nginx.pid; error_log /dev/null;
events {}
http {
  access_log off; client_body_temp_path /tmp; proxy_temp_path /tmp; fastcgi_temp_path /tmp;
  uwsgi_temp_path /tmp; scgi_temp_path /tmp;
  server {
    listen 127.0.0.1:%(port)d ssl; ssl_protocols TLSv1.3;
    ssl_certificate %(directory)s/tls-certificate.pem;
    ssl_certificate_key %(directory)s/tls-key.pem;
    location /private { auth_basic depot; auth_basic_user_file %(directory)s/users; }
  }
}
"""
# Its target occurs at many offsets, so its proof has no controlling bytes.
CREDENTIALS = base64.b64encode(b"clerk:" + b"A" * 100)
TRIGGER = b"GET /private HTTP/1.0\r\nAuthorization: Basic %b\r\n\r\n" % CREDENTIALS


def test_replay_answers_a_flight_only_when_the_replica_waits(tmp_path):
    """Otherwise nginx handles the request at another stack depth in some runs."""
    with create_attached_fleet(tmp_path, host_count=1) as fleet:
        (host,) = fleet.hosts
        directory = tmp_path / "service"
        directory.mkdir()
        for name in ["tls-certificate.pem", "tls-key.pem"]:
            shutil.copy(TOY_DIRECTORY / name, directory)
        (directory / "server.py").write_text(SERVER_SOURCE)
        command = ["/usr/bin/python3", directory / "server.py", "{port}", directory]
        fleet.add_service(host, command, replica={"probe_request": "PING"})
        fleet.start()
        assert "WAITED" in host.run("service", "test", "depot").stdout


@pytest.mark.xfail(raises=AssertionError, reason="the alert withholds the password")
def test_overflow_by_a_uniform_basic_password_is_verifiable(tmp_path):
    with create_attached_fleet(tmp_path, host_count=1) as fleet:
        (host,) = fleet.hosts
        directory = tmp_path / "service"
        directory.mkdir()
        for name in ["tls-certificate.pem", "tls-key.pem", "nginx-parcel.so"]:
            shutil.copy(TOY_DIRECTORY / name, directory)
        (directory / "users").write_text("clerk:unmatched\n")
        configuration = CONFIGURATION % {"directory": directory, "port": host.port}
        (directory / "nginx.conf").write_text(configuration)
        command = ["env", f"LD_PRELOAD={directory}/nginx-parcel.so", shutil.which("nginx")]
        command += ["-c", directory / "nginx.conf"]
        fleet.add_service(host, command, replica={"files": [str(directory / "users")]})
        fleet.start()
        TlsClient(host.port).exchange(TRIGGER)
        host.wait_for_filter_count()
        host.wait_for_status(lambda status: status["services"][0]["running"])
        (alert,) = host.query("alert", "list")
        assert "verified" in host.run("alert", "verify", alert["id"], check=False).stdout
