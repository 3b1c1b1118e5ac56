"""Documented limits, at and past their values, through the command line under resource caps."""

import ipaddress
import itertools
import json
import subprocess

import pytest

from tests.system import freight
from tests.system.alerts import encode_alert
from harness.cluster import TOCSIN

MEBIBYTE = 1 << 20
LOOPBACK_ADDRESS = ipaddress.IPv4Address("127.0.0.1")


def run_capped(*arguments, expected_error=None, max_data_bytes=1024 * MEBIBYTE):
    command = ["prlimit", f"--data={max_data_bytes}", "--cpu=60", TOCSIN, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600)
    assert result.returncode == (1 if expected_error else 0), result.stderr
    assert (expected_error or "") in result.stdout + result.stderr
    return result.stdout


@pytest.mark.parametrize(
    "service_count, byte_count, expected_error",
    [(256, MEBIBYTE, None), (257, 0, "max_service_count=256"), (1, MEBIBYTE + 1, "max_bytes")],
)
def test_configuration_size(create_cluster, service_count, byte_count, expected_error):
    (host,) = create_cluster(1)
    for port in range(1, service_count + 1):
        host.add_service(name=f"s{port}", listen=f"127.0.0.1:{port}", command=["/toy", "{port}"])
    host.config_path.write_text(host.config_path.read_text().ljust(byte_count, "#"))
    arguments = ["config", "check", "--syntax-only", "-c", host.config_path]
    run_capped(*arguments, expected_error=expected_error)


@pytest.mark.parametrize(
    "dot_count, expected_error", [(20_000, "data_directory"), (20_001, "max_dot_count")]
)
def test_configuration_key_nesting(tmp_path, dot_count, expected_error):
    path = tmp_path / "tocsin.toml"
    path.write_text("a." * dot_count + "a = 1")
    run_capped("config", "check", "-c", path, expected_error=expected_error)


@pytest.mark.parametrize(
    "host_count, site_count, name_bytes, expected_error",
    [
        (10_000, 10_000, 253, None),
        (10_001, 10_001, 8, "site_count=10001"),
        (1, 1, 254, "1..253 bytes"),
        (112_000, 1, 253, "byte_count="),
    ],
)
def test_roster_size(tmp_path, host_count, site_count, name_bytes, expected_error):
    # No key of small order starts with the byte 2.
    rows = (
        f"{index:0{name_bytes}},site-{index % site_count},{LOOPBACK_ADDRESS + index},"
        f"02{index:062x}\n"
        for index in range(1, host_count + 1)
    )
    inventory_path, roster_path, key_path = (tmp_path / name for name in ("csv", "json", "key"))
    inventory_path.write_text("name,site,address,public_key\n" + "".join(rows))
    run_capped("roster", "build", inventory_path, "-o", roster_path, expected_error=expected_error)
    assert roster_path.exists() == (expected_error is None)
    if roster_path.exists():
        run_capped("key", "generate", key_path)
        run_capped("roster", "sign", roster_path, "--key", key_path, "-o", tmp_path / "signed")
        run_capped("roster", "show", tmp_path / "signed")


@pytest.mark.parametrize(
    "prefix, suffix, count", [("[", "]", 30_000), ("[", "]", 30_000_000), ("", ",{}", 20_000_000)]
)
def test_json_that_is_too_deep_or_wide_is_refused(tmp_path, prefix, suffix, count):
    path, output_path = tmp_path / "input", tmp_path / "output"
    path.write_text('{"timeline":[],"event":[' + prefix * count + "0" + suffix * count + "]}")
    run_capped("report", path, "-o", output_path, expected_error="invalid")
    arguments = ["roster", "sign", path, "--key", tmp_path / "key", "-o", output_path]
    run_capped(*arguments, expected_error="not an unsigned roster")
    assert not output_path.exists()


def write_event_log(path, events):
    defaults = {"event": "filter_saved", "host": "h", "service": "s", "filter_id": "f"}
    with path.open("w") as file:
        for index, fields in enumerate(events):
            event = {**defaults, "alert_id": "a", "time_unix_ns": 18 * 10**17 + index, **fields}
            print(json.dumps(event), file=file)
    return path


def test_report_merges_a_long_chain_of_filters_that_share_alerts(tmp_path):
    events = (
        {"filter_id": f"{index // 2:06}", "alert_id": str((index + 1) // 2)}
        for index in range(130_000)
    )
    run_capped("report", write_event_log(tmp_path / "log", events), "-o", tmp_path / "report.html")


def test_report_lists_every_host_of_a_large_log_in_little_memory(tmp_path):
    events = ({"event": "filter_disabled", "host": f"host-{index}"} for index in range(100_000))
    log_path, page_path = write_event_log(tmp_path / "log", events), tmp_path / "report.html"
    output = run_capped("report", log_path, "-o", page_path, "--json", max_data_bytes=96 * MEBIBYTE)
    assert len(json.loads(output)["hosts"]) == 100_000
    assert "99,500 more rows" in page_path.read_text()


def test_report_refuses_logs_that_together_exceed_its_memory_limit(tmp_path):
    for log_index in range(3):
        events = ({"host": f"{log_index}-{index:060000}"} for index in range(800))
        write_event_log(tmp_path / f"{log_index}.jsonl", events)
    run_capped(
        "report", tmp_path, "--json", expected_error="2.jsonl, ", max_data_bytes=400 * MEBIBYTE
    )


def test_alert_size(create_cluster, tmp_path):
    (host,) = create_cluster(1, freight.FREIGHT)
    path = tmp_path / "alert"
    for message_count, byte_count in itertools.product((4096, 4097), (MEBIBYTE, MEBIBYTE + 1)):
        messages = [freight.TRIGGER] + [b"x"] * (message_count - 2)
        messages.append(b"x" * (byte_count - sum(map(len, messages))))
        path.write_bytes(encode_alert("freight", messages, freight.TRIGGER_LOCATION))
        error = "4096" if message_count > 4096 else "1048576" if byte_count > MEBIBYTE else None
        run_capped("alert", "verify", path, "-c", host.config_path, expected_error=error)
    freight.assert_serves_benign_sessions(host)
