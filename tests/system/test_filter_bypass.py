"""The agent's response when input that the guard forwarded has reached a known bug."""

import socket
import time

from tests.system import freight
from harness.cluster import TIMEOUT_SECONDS, wait_until
from tests.system.freight import FREIGHT
from toys.freight.traffic import CRASH_REQUEST, MARKER_ADDRESS, encode_frame
from toys.traffic import UNMAPPED_ADDRESS


def send_request(host, request):
    with socket.create_connection(("127.0.0.1", host.port), TIMEOUT_SECONDS) as connection:
        connection.sendall(request)
        return connection.recv(4096)


def count_screened_frames(host):
    return host.get_service_status()["guard"]["screened_frame_count"]


def test_reports_bypass_on_a_connection_that_predates_the_filter(create_cluster, tmp_path):
    (host,) = create_cluster(1, FREIGHT, shadow_share=0.0)
    alert_path = tmp_path / "valid.alert"
    alert_path.write_bytes(freight.VALID_ALERT)
    with socket.create_connection(("127.0.0.1", host.port), TIMEOUT_SECONDS) as connection:
        connection.sendall(encode_frame(b"P"))
        assert connection.recv(4096) == encode_frame(b"PONG")
        host.run("alert", "submit", alert_path)
        host.wait_for_filter_count()
        (entry,) = host.query("filter", "list")
        host.run("filter", "disable", entry["id"])
        time.sleep(1.1)  # Earlier input may have preceded the filter in the guard.
        connection.sendall(freight.TRIGGER.replace(UNMAPPED_ADDRESS, MARKER_ADDRESS))
        connection.recv(4096)
    host.run("filter", "enable", entry["id"])
    send_request(host, CRASH_REQUEST)
    wait_until(lambda: host.read_events("filter_bypassed"))


def test_screens_all_input_after_a_variant_passes_the_guard(create_cluster):
    cluster = create_cluster(1, FREIGHT, shadow_share=0.0)
    (host,) = cluster
    freight.protect_cluster(cluster)
    (entry,) = host.query("filter", "list")

    def report_bypass():
        # No input is known to pass an enforced filter. One that passes a disabled filter without a
        # crash stands in for it; a later plain crash makes the detector find it in the session log.
        host.run("filter", "disable", entry["id"], "--for", "1h", "--reason", "test")
        send_request(host, freight.TRIGGER.replace(UNMAPPED_ADDRESS, MARKER_ADDRESS))
        host.run("filter", "enable", entry["id"])
        send_request(host, CRASH_REQUEST)
        freight.read_evidence(host)
        return host.read_events("filter_bypassed")

    (event,) = wait_until(report_bypass)
    assert event["filter_id"] == entry["id"]
    assert any("screens all input" in warning for warning in host.get_status()["warnings"])
    first_count = count_screened_frames(host)
    for _ in range(5):
        assert send_request(host, encode_frame(b"P")) == encode_frame(b"PONG")
    assert count_screened_frames(host) >= first_count + 5
