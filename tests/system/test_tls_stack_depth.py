"""nginx handles a request deeper in its stack if the TLS handshake has never had to wait."""

import base64
import shutil

import pytest

from harness.cluster import TOY_DIRECTORY
from tests.system.attached_fleet import create_attached_fleet
from tests.system.test_tls_attached import TlsClient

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
# Its target occurs at many offsets, so the proof watches the address of an earlier run.
CREDENTIALS = base64.b64encode(b"clerk:" + b"A" * 100)
TRIGGER = b"GET /private HTTP/1.0\r\nAuthorization: Basic %b\r\n\r\n" % CREDENTIALS


def list_verdicts(root_directory, count, **settings):
    """Raise an alert, and check it `count` times."""
    with create_attached_fleet(root_directory, host_count=1) as fleet:
        (host,) = fleet.hosts
        directory = root_directory / "service"
        directory.mkdir()
        for name in ["tls-certificate.pem", "tls-key.pem", "nginx-parcel.so"]:
            shutil.copy(TOY_DIRECTORY / name, directory)
        (directory / "users").write_text("clerk:unmatched\n")
        configuration = CONFIGURATION % {"directory": directory, "port": host.port}
        (directory / "nginx.conf").write_text(configuration)
        command = ["env", f"LD_PRELOAD={directory}/nginx-parcel.so", shutil.which("nginx")]
        command += ["-c", directory / "nginx.conf"]
        replica = {"files": [str(directory / "users")], **settings}
        fleet.add_service(host, command, replica=replica)
        fleet.start()
        TlsClient(host.port).exchange(TRIGGER)
        host.wait_for_filter_count()
        host.wait_for_status(lambda status: status["services"][0]["running"])
        (alert,) = host.query("alert", "list")
        results = [host.run("alert", "verify", alert["id"], check=False) for _ in range(count)]
    return [result.stdout.split()[1] for result in results]


def test_each_check_of_an_overflow_over_tls_finds_its_write(tmp_path):
    assert list_verdicts(tmp_path, 30, publish_credentials="when-needed") == ["verified"] * 30


@pytest.mark.xfail(raises=AssertionError, reason="the alert withholds the password")
def test_overflow_by_a_uniform_basic_password_is_verifiable(tmp_path):
    assert list_verdicts(tmp_path, 1) == ["verified"]
