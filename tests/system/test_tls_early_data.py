"""TLS 1.3 early data to an attached nginx."""

import base64
import os
import shutil
import subprocess

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.attached_fleet import create_attached_fleet
from tests.system.test_daemon_outbreak import public_directory  # noqa: F401
from toys.redis_module.commands import OVERFLOWING_TEXT

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the kernel path needs root")

CONFIGURATION = """daemon off; master_process off; pid %(directory)s/nginx.pid; error_log /dev/null;
events {}
http {
  access_log off; client_body_temp_path /tmp; proxy_temp_path /tmp; fastcgi_temp_path /tmp;
  uwsgi_temp_path /tmp; scgi_temp_path /tmp;
  server {
    listen 127.0.0.1:%(port)d ssl; ssl_protocols TLSv1.3; ssl_early_data on;
    ssl_certificate %(directory)s/tls-certificate.pem;
    ssl_certificate_key %(directory)s/tls-key.pem;
    location /page { return 200 parcel-page; }
    location /private { auth_basic depot; auth_basic_user_file %(directory)s/users; }
  }
}
"""
BENIGN_REQUEST = b"GET /page HTTP/1.0\r\n\r\n"
CREDENTIALS = base64.b64encode(b"clerk:" + OVERFLOWING_TEXT.rstrip(b"\0"))
TRIGGER = b"GET /private HTTP/1.0\r\nAuthorization: Basic %b\r\n\r\n" % CREDENTIALS


def run_client(port, standard_input, *options):
    command = ["openssl", "s_client", "-ign_eof", *options, f"127.0.0.1:{port}"]
    return subprocess.run(command, input=standard_input, capture_output=True, timeout=60).stdout


def send_early_data(directory, port, request):
    session_path, request_path = directory / "session", directory / "request"
    assert b"parcel-page" in run_client(port, BENIGN_REQUEST, "-sess_out", session_path)
    request_path.write_bytes(request)
    return run_client(port, b"", "-sess_in", session_path, "-early_data", request_path)


def test_early_data_is_screened_and_gives_an_alert(public_directory):  # noqa: F811
    directory = public_directory
    with create_attached_fleet(directory, host_count=2) as fleet:
        host, peer = fleet.hosts
        files = directory / "service"
        files.mkdir()
        for name in ["tls-certificate.pem", "tls-key.pem", "nginx-parcel.so"]:
            shutil.copy(TOY_DIRECTORY / name, files)
        (files / "users").write_text("clerk:unmatched\n")
        (files / "nginx.conf").write_text(CONFIGURATION % {"directory": files, "port": host.port})
        command = ["env", f"LD_PRELOAD={files}/nginx-parcel.so", shutil.which("nginx")]
        command += ["-c", files / "nginx.conf"]
        replica = {"files": [str(files / "users")]}
        fleet.add_service(host, command, gate_policy="screen", replica=replica)
        fleet.start()

        peer.stop()
        host.wait_for_status(lambda status: status["services"][0]["gate"] == "screening")
        output = send_early_data(directory, host.port, BENIGN_REQUEST)
        assert b"Early data was accepted" in output and b"parcel-page" in output

        fleet.cluster.start([peer])
        host.wait_for_status(lambda status: status["services"][0]["gate"] == "open")
        send_early_data(directory, host.port, TRIGGER)
        wait_until(lambda: host.read_events("alert_raised"))
