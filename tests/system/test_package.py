"""The Debian package, unpacked outside the checkout."""

import json
import re
import subprocess

from harness.cluster import ROOT_DIRECTORY, run_tocsin
from tests.system.systemd_host import get_drill_package_path

PACKAGING_DIRECTORY = ROOT_DIRECTORY / "packaging"


def test_drill_runs_from_the_unpacked_package(package_path, tmp_path):
    root = tmp_path / "root"
    subprocess.run(["dpkg-deb", "--extract", package_path, root], check=True)
    assert b"libssl3" in subprocess.check_output(["dpkg-deb", "--field", package_path])
    for unit_name in ("tocsin", "tocsin-guard", "tocsin-metrics", "tocsin-console"):
        unit = (root / f"lib/systemd/system/{unit_name}.service").read_text()
        assert (root / re.search(r"ExecStart=/(\S+)", unit)[1]).is_file()
    assert not [path for path in root.rglob("*") if re.search("hostile|freight|drill$", path.name)]
    assert (root / "usr/share/doc/tocsin/changelog.gz").is_file()

    subprocess.run(["dpkg-deb", "-x", get_drill_package_path(package_path), root], check=True)
    drill_command = [root / "usr/bin/tocsin", "drill", "--hosts", "6", "--json"]
    report = json.loads(subprocess.check_output(drill_command, cwd=tmp_path, timeout=300))
    assert report["protected_count"] == report["honest_count"] > 0
    assert report["benign_blocked_count"] == 0


def test_example_configuration_is_valid_with_every_setting_uncommented(tmp_path):
    text = (PACKAGING_DIRECTORY / "tocsin.toml").read_text()
    text = re.sub(r"^#(?=\S)", "", text, flags=re.MULTILINE)
    config_path = tmp_path / "tocsin.toml"
    config_path.write_text(text.replace('operator_key = ""', f'operator_key = "{"a" * 64}"'))
    result = run_tocsin("config", "check", "--syntax-only", "--json", "-c", config_path)
    assert json.loads(result.stdout)["services"][0]["mode"] == "observe"


def test_man_page_renders_without_warnings():
    command = ["man", "--warnings", "--local-file", PACKAGING_DIRECTORY / "tocsin.1"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert "EXIT STATUS" in result.stdout and "warning" not in result.stderr
