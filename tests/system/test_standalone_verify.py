"""`tocsin alert verify` on a machine that belongs to no fleet."""

import os
import subprocess

import pytest

from harness.cluster import TOCSIN, TOY_DIRECTORY, run_tocsin
from tests.system import freight
from tests.system.systemd_host import create_systemd_host


@pytest.mark.parametrize(
    ("program", "expected_status"), [("freightd", 0), ("freightd-patched", 3)]
)
def test_candidate_with_a_fixed_port_needs_no_configuration(tmp_path, program, expected_status):
    (tmp_path / "worm.alert").write_bytes(freight.VALID_ALERT)
    arguments = [tmp_path / "worm.alert", "--port", 7000, "--", TOY_DIRECTORY / program, 7000]
    result = run_tocsin("alert", "verify", *arguments, check=False)
    assert result.returncode == expected_status, result.stderr


def test_wrong_port_is_named(tmp_path):
    (tmp_path / "worm.alert").write_bytes(freight.VALID_ALERT)
    arguments = [tmp_path / "worm.alert", "--port=7001", "--", TOY_DIRECTORY / "freightd", "7000"]
    result = subprocess.run(
        [TOCSIN, "alert", "verify", *arguments], capture_output=True, text=True, timeout=100
    )
    assert result.returncode == 1 and "7001" in result.stdout + result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="it installs the package")
def test_user_verifies_with_the_configuration_of_a_new_package(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        host.install_drill_package(package_path)
        (host.root / "opt/a.alert").write_bytes(freight.VALID_ALERT)
        command = "cd /usr/lib/tocsin/toys; runuser -u nobody -- tocsin alert verify /opt/a.alert"
        for script in ("cp /usr/share/tocsin/tocsin.toml /etc/tocsin", "rm -r /etc/tocsin"):
            host.run_shell(script)
            assert "verified" in host.run_shell(f"{command} -- ./freightd {{port}}").stdout
            assert "--port" in host.run_shell(f"{command} ./freightd", check=False).stderr
