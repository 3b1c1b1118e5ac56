"""Expected failures for the input that the capture does not keep or show."""

import contextlib
import shutil
import signal
import ssl

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system import test_filtered_processes as script
from tests.system.attached_fleet import create_attached_fleet
from tests.system.execution_filters import wait_for_coverage
from tests.system.test_check_accuracy import run_session, send_trigger
from tests.system.test_tls_attached import TlsClient

TLS_SETUP = """import ssl
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain(directory / "tls-certificate.pem", directory / "tls-key.pem")
listener = context.wrap_socket(listener, server_side=True)
while True:"""


@pytest.mark.xfail(raises=TimeoutError, strict=False, reason="only a first effect is kept")
def test_stalled_agent_finds_a_write_to_a_directory_that_the_service_uses(tmp_path):
    with create_attached_fleet(tmp_path, 1) as fleet:
        host = script.start_script(fleet, tmp_path / "service", mode="observe", shadow_share=0.0)
        script.signal_server(host, signal.SIGUSR1)
        wait_until((tmp_path / "service/state/saved").exists)
        host.get_status()
        host.send_signal(signal.SIGSTOP)
        send_trigger(host, b"STORE " + bytes(tmp_path / "service/state/marker"))
        for _ in range(2000):
            run_session(host.port, b"COUNT")
        host.send_signal(signal.SIGCONT)
        wait_until(lambda: host.read_events("alert_raised"), timeout=5)


@pytest.mark.xfail(raises=AssertionError, reason="the observer does not decrypt the capture")
def test_exempt_client_chooses_no_path_over_tls_without_the_agent(tmp_path, monkeypatch):
    monkeypatch.setattr(script, "SCRIPT", script.SCRIPT.replace("while True:", TLS_SETUP))
    (tmp_path / "service").mkdir()
    for name in ["tls-certificate.pem", "tls-key.pem"]:
        shutil.copy(TOY_DIRECTORY / name, tmp_path / "service")
    with create_attached_fleet(tmp_path, 1) as fleet:
        host = script.start_script(fleet, tmp_path / "service", exempt_networks=["127.7.0.0/16"])
        TlsClient(host.port).exchange(b"STORE %b/service/outside/marker\n" % bytes(tmp_path))
        wait_for_coverage(host)
        host.stop()
        marker_path = tmp_path / "service/state/variant"
        with contextlib.suppress(TimeoutError, ssl.SSLError):
            TlsClient(host.port, source="127.7.0.1").exchange(b"STORE %b\n" % bytes(marker_path))
        assert not marker_path.exists()
