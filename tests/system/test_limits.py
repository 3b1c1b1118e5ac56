"""Documented limits, at and past their values, through the command line under resource caps."""

import itertools
import json
import subprocess

import pytest

from tests.system import freight
from tests.system.alerts import encode_alert
from tests.system.cluster import TOCSIN

MEBIBYTE = 1 << 20
RESOURCE_CAPS = ["prlimit", f"--data={1024 * MEBIBYTE}", "--cpu=60"]


def run_capped(*arguments, expected_error=None):
    command = [*RESOURCE_CAPS, TOCSIN, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600)
    assert result.returncode == (1 if expected_error else 0), result.stderr
    assert (expected_error or "") in result.stdout + result.stderr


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
    "site_count, name_bytes, expected_error",
    [(10_000, 253, None), (10_001, 8, "site_count=10001"), (1, 254, "1..253 bytes")],
)
def test_roster_size(tmp_path, site_count, name_bytes, expected_error):
    rows = (
        f"{index:0{name_bytes}},site-{index},127.0.0.1:{index},{index:064x}\n"
        for index in range(1, site_count + 1)
    )
    inventory_path, roster_path, key_path = (tmp_path / name for name in ("csv", "json", "key"))
    inventory_path.write_text("name,site,address,public_key\n" + "".join(rows))
    run_capped("roster", "build", inventory_path, "-o", roster_path, expected_error=expected_error)
    assert roster_path.exists() == (expected_error is None)
    if roster_path.exists():
        run_capped("key", "generate", key_path)
        run_capped("roster", "sign", roster_path, "--key", key_path, "-o", tmp_path / "signed")
        run_capped("roster", "show", tmp_path / "signed")


@pytest.mark.parametrize("depth", [30_000, 30_000_000])
def test_deeply_nested_json_is_refused(tmp_path, depth):
    path, output_path = tmp_path / "input", tmp_path / "output"
    path.write_text('{"timeline":[],"event":' + "[" * depth + "]" * depth + "}")
    run_capped("report", path, "-o", output_path, expected_error="invalid")
    arguments = ["roster", "sign", path, "--key", tmp_path / "key", "-o", output_path]
    run_capped(*arguments, expected_error="not an unsigned roster")
    assert not output_path.exists()


def test_report_merges_a_long_chain_of_filters_that_share_alerts(tmp_path):
    path = tmp_path / "events.jsonl"
    with path.open("w") as file:
        for index in range(130_000):
            ids = {"filter_id": f"{index // 2:06}", "alert_id": str((index + 1) // 2)}
            event = {"event": "filter_saved", "host": "h", "service": "s", **ids}
            print(json.dumps({**event, "time_unix_ns": 18 * 10**17 + index}), file=file)
    run_capped("report", path, "-o", tmp_path / "report.html")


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
