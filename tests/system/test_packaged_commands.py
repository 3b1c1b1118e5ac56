"""Commands that root runs against the packaged agent, which has fewer rights."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.systemd_host import create_systemd_host
from tests.system.wrapped_units import wrap_unit

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")
FREIGHT_PATH = "/usr/lib/tocsin/toys/freightd"


@pytest.fixture
def host(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as systemd_host:
        systemd_host.start_unit("tocsin")
        yield systemd_host


def test_config_check_refuses_a_key_that_the_agent_cannot_read(host):
    host.run_shell("openssl req -x509 -nodes -subj /CN=web -keyout /opt/web.key -out /opt/web.crt")
    tls = {"certificate": "/opt/web.crt", "key": "/opt/web.key"}
    host.add_service(name="web", listen="127.0.0.1:7000", service_port=7000, tls=tls)
    result = host.run("config", "check", check=False)
    assert result.returncode == 1 and "/opt/web.key" in result.stderr
    host.run_shell("chown tocsin /opt/web.key")
    host.run("config", "check")
    host.run_shell("systemctl reload tocsin")


@pytest.mark.parametrize("command", ["install -d -m 750", "touch"])
def test_reload_refuses_an_unusable_working_directory(host, command):
    host.add_service(name="freight", listen="127.0.0.1:7000", command=[FREIGHT_PATH, "{port}"])
    host.run("config", "reload")
    host.wait_until_serving()
    process_id = host.get_service_status()["pid"]
    host.run_shell(f"{command} /srv/freight")
    host.append_config('working_directory = "/srv/freight"\n')
    assert "working_directory" in host.run("config", "reload", check=False).stderr
    assert host.get_service_status()["pid"] == process_id


def test_restart_of_a_stopped_unit_fails(host):
    unit = f"[Service]\nUser=www-data\nExecStart={FREIGHT_PATH} 7000\n"
    host.write_file("/etc/systemd/system/freight.service", unit)
    host.start_unit("freight")
    wait_until(lambda: ":7000" in host.run_shell("ss -ltn").stdout)
    wrap_unit(host, "freight")
    host.run_shell("systemctl stop freight")
    host.wait_for_status(lambda status: not status["serving"])
    result = host.run("service", "restart", "freight", check=False)
    assert result.returncode == 1 and "start its unit" in result.stderr
