"""The RPM, installed on a host with systemd that lacks Debian's own libraries."""

import os
import shutil
import subprocess

import pytest

from harness.cluster import BINARY_DIRECTORY, ROOT_DIRECTORY, TOY_DIRECTORY, wait_until
from tests.system import freight
from tests.system.packaged_host import ENROLMENT_SCRIPT
from tests.system.systemd_host import create_systemd_host

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it installs the package")

# The database of RPM does not know the Debian packages that it would require.
RPM = "rpm --dbpath /run/rpm --nodeps --force-debian"
UNIT = "[Service]\nUser=www-data\nExecStart=/opt/freightd 7000\n"


def test_rpm_protects_a_service_across_an_upgrade_and_leaves_it_running(package_path, tmp_path):
    command = [ROOT_DIRECTORY / "packaging/rpm/build-rpm.sh", BINARY_DIRECTORY, tmp_path]
    rpm_path = subprocess.check_output(command, text=True).strip()
    with create_systemd_host(package_path, tmp_path) as host:
        shutil.copy(rpm_path, host.root / "run/tocsin.rpm")
        host.run_shell(f"dpkg --no-triggers --purge tocsin; {RPM} --install /run/tocsin.rpm")
        requirements = host.run_shell("rpm --dbpath /run/rpm --query --requires tocsin").stdout
        assert "libssl.so.3" in requirements and "libZydis" not in requirements
        host.run_shell("cd /usr/lib/x86_64-linux-gnu; rm $(ls /usr/lib/tocsin/lib)")
        host.run_shell(f"rm /run/operator.key /run/roster.*\n{ENROLMENT_SCRIPT}")

        shutil.copy(TOY_DIRECTORY / "freightd", host.root / "opt")
        (host.root / "opt/worm.alert").write_bytes(freight.VALID_ALERT)
        host.write_file("/etc/systemd/system/freight.service", UNIT)
        host.start_unit("freight tocsin tocsin-console")
        wait_until(lambda: "7000" in host.run_shell("ss -Hltn").stdout)
        host.run("service", "adopt", "freight", "--apply")
        wait_until(lambda: host.get_service_status()["can_verify"])
        host.run("alert", "submit", "/opt/worm.alert")
        host.wait_for_filter_count(1)
        script = "curl -s 127.0.0.1:17480/api/summary"
        wait_until(lambda: '"proved_count":1' in host.run_shell(script, check=False).stdout)

        service_run = host.describe_run("freight")
        host.run_shell(f"{RPM} --upgrade --replacepkgs /run/tocsin.rpm")
        host.wait_for_filter_count(1)
        host.run_shell(f"{RPM} --erase tocsin; test ! -e /usr/lib/tocsin")
        host.wait_until_unloaded()
        assert host.describe_run("freight") == service_run
