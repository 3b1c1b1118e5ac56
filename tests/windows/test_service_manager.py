"""Adoption of a program that runs only under the service control manager."""

import functools
import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import cluster as cluster_harness
from tests.windows.test_main_job import make_trigger
from tests.windows.wine import WINDOWS_DIRECTORY, WINE, exchange, run_wine

PROGRAM = rf"Z:{WINDOWS_DIRECTORY}/fixtures/managed service/managed-service.exe".replace("/", "\\")
SERVICE_KEY = r"HKLM\System\CurrentControlSet\Services\Depot"
ADOPT = ("service", "adopt", "--allow", "127.0.0.1/32")
TEMPLATE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tocsin/wine-prefix"

wait_until = functools.partial(cluster_harness.wait_until, timeout=240)


class Machine:
    """A Wine machine with a service control manager, and a host whose peers run Linux."""

    def __init__(self, host):
        self.host = host
        self.saved_log = host.directory / "saved.log"
        self.tocsin = WINDOWS_DIRECTORY / "wine/tocsin.exe"

    def run_tocsin(self, *arguments, check=True):
        return run_wine(self.tocsin, *arguments, "-c", f"Z:{self.host.config_path}", check=check)

    def query(self, *arguments):
        return json.loads(self.run_tocsin(*arguments, "--json", check=False).stdout or "{}")

    def start_agent(self):
        command = [WINE, self.tocsin, "agent", "-c", f"Z:{self.host.config_path}"]
        with self.host.log_path.open("ab") as log:
            self.host.process = subprocess.Popen(command, stdout=log, stderr=log)
        wait_until(lambda: self.query("status").get("serving") is not None)

    def create_service(self, mode):
        # Without quotes, and with a variable and spaces that an undo must keep.
        command = rf'{PROGRAM}  {self.host.port} {mode} "Z:{self.saved_log}%NO_SUCH_VARIABLE%"'
        self.saved_log = Path(f"{self.saved_log}%NO_SUCH_VARIABLE%")
        run_wine("sc", "create", "Depot", "type=", "share", "binPath=", command)

    def install_service(self, mode):
        self.create_service(mode)
        run_wine("sc", "start", "Depot")
        self.wait_for_reply()

    def send_request(self, request):
        try:
            return exchange(self.host, request, timeout=240)
        except ConnectionError:
            return b""

    def wait_for_reply(self):
        """Return the number of requests that the process has served."""
        return int(wait_until(lambda: self.send_request(b"#\n")))

    def echoes_datagrams(self):
        return wait_until(lambda: exchange(self.host, b"echo", "udp", timeout=1)) == b"echo"

    def wait_until_protected(self):
        def get_protected_service():
            status = self.query("status")
            service = status.get("serving") and status["services"][0]
            return service and service["running"] and service["can_verify"] and service

        return wait_until(get_protected_service)

    def get_service_status(self):
        return wait_until(lambda: self.query("status"))["services"][0]

    def count_saves(self):
        return self.saved_log.read_text().count("saved")


def read_settings():
    return run_wine("reg", "query", SERVICE_KEY).stdout


def get_state():
    return re.search(r"STATE\s*: \d+\s+(\w+)", run_wine("sc", "query", "Depot").stdout)[1]


@pytest.fixture
def machine(tmp_path, monkeypatch):
    prefix = tmp_path / "prefix"
    (prefix / "dosdevices").mkdir(parents=True)
    (prefix / "dosdevices/c:").symlink_to(TEMPLATE / "drive_c")
    (prefix / "dosdevices/z:").symlink_to("/")
    (prefix / "drive_c").symlink_to(TEMPLATE / "drive_c")
    for pattern in ("*.reg", "*.so", ".update-timestamp", ".complete"):
        for path in TEMPLATE.glob(pattern):
            shutil.copy(path, prefix)
    # Wine's default gives a service 10 s to start, which an overloaded machine can exceed.
    with (prefix / "system.reg").open("a") as registry:
        registry.write('\n[System\\\\CurrentControlSet\\\\Control]\n')
        registry.write('"ServicesPipeTimeout"="240000"\n')
    monkeypatch.setenv("WINEPREFIX", str(prefix))
    # Wine stops its services once no other program is running.
    session = subprocess.Popen([WINE, "cmd"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    cluster = cluster_harness.Cluster(tmp_path / "fleet", 3)
    try:
        assert session.stdout.readline()
        cluster.start(cluster.hosts[1:])
        yield Machine(cluster.hosts[0])
    finally:
        subprocess.run(["/usr/lib/wine/wineserver", "--kill"])
        session.communicate()
        cluster.close()


def test_adopts_once_and_undo_restores_both_settings(machine):
    machine.install_service("two-ports")
    assert machine.echoes_datagrams()
    settings, config = read_settings(), machine.host.config_path.read_text()
    (service,) = (s for s in machine.query("service", "discover") if s["name"] == "depot")
    assert (service["program"], service["is_protected"]) == (PROGRAM, False)
    assert [(port["protocol"], port["listen"]) for port in service["ports"]] == [
        (protocol, f"0.0.0.0:{machine.host.port}") for protocol in ("tcp", "udp")
    ]
    assert "Nothing has changed" in machine.run_tocsin(*ADOPT, "depot").stdout
    # Without an agent the service is not even stopped.
    assert machine.run_tocsin(*ADOPT, "depot", "--apply", check=False).returncode == 1
    assert machine.wait_for_reply() == 2

    machine.start_agent()
    # The service would take remote clients for local ones.
    assert machine.run_tocsin("service", "adopt", "depot", "--apply", check=False).returncode == 1
    reports = machine.query(*ADOPT, "--all", "--apply")
    assert [report["service"] for report in reports if report.get("changed")] == ["depot"]
    assert (machine.count_saves(), machine.wait_for_reply()) == (1, 1)
    assert machine.echoes_datagrams()
    assert not machine.query(*ADOPT, "Depot", "--apply")["changed"]
    other_networks = ("--allow", "192.0.2.0/24", "--apply")
    assert machine.run_tocsin(*ADOPT[:2], "Depot", *other_networks, check=False).returncode == 1
    services = machine.query("service", "discover")
    assert [service["name"] for service in services if service["is_protected"]] == ["depot"]
    assert machine.wait_for_reply() == 2

    machine.host.stop()
    for _ in range(2):
        machine.run_tocsin("service", "adopt", "--all", "--undo")
        assert (read_settings(), machine.host.config_path.read_text()) == (settings, config)
    assert (machine.count_saves(), machine.wait_for_reply()) == (2, 1)


def test_stays_a_normal_service_and_outlives_the_agent(machine):
    machine.install_service("direct")
    machine.start_agent()
    machine.run_tocsin(*ADOPT, "Depot", "--apply", "--mode", "enforce")
    machine.wait_until_protected()
    assert machine.send_request(b"Sbenign\n") == b"0\n"
    machine.host.stop()
    assert get_state() == "RUNNING"
    machine.start_agent()
    assert machine.wait_for_reply() == 2

    run_wine("sc", "stop", "Depot")
    wait_until(lambda: machine.get_service_status()["stop_reason"] == "it is stopped")
    assert (get_state(), machine.count_saves()) == ("STOPPED", 2)
    run_wine("sc", "start", "Depot")
    assert machine.wait_for_reply() == 1
    for options, save_count in ([], 3), (["--force"], 3):
        process_id = machine.wait_until_protected()["pid"]
        machine.run_tocsin("service", "restart", "depot", *options)
        wait_until(lambda: machine.wait_until_protected()["pid"] != process_id)
        assert (machine.wait_for_reply(), machine.count_saves()) == (1, save_count)


@pytest.mark.parametrize("mode", ["direct", "child"])
def test_one_trigger_protects_the_service(machine, mode):
    machine.install_service(mode)
    machine.start_agent()
    machine.run_tocsin(*ADOPT, "Depot", "--apply", "--mode", "enforce")
    machine.wait_until_protected()
    assert machine.send_request(make_trigger("R", 0)) == b""
    wait_until(lambda: machine.query("status").get("filter_count"))
    assert machine.wait_for_reply() == 1
    assert machine.get_service_status()["covered_filter_count"] == 1
    for seed in range(1, 4):
        assert machine.send_request(make_trigger("R", seed)) == b""
    assert machine.wait_for_reply() == 2


@pytest.mark.parametrize("mode", ["observe", "enforce"])
def test_agent_leaves_a_service_stopped(machine, mode):
    """That is after any crash in observe mode, and otherwise after one during a stop."""
    machine.create_service("faulty-stop")
    machine.host.add_service(
        name="depot", windows_service="Depot", listen=machine.host.listen, mode=mode
    )
    machine.run_tocsin("service", "adopt", "Depot", "--apply")
    assert get_state() == "STOPPED"
    run_wine("sc", "start", "Depot")
    machine.start_agent()
    machine.wait_until_protected()
    if mode == "observe":
        machine.send_request(b"N0\n")
    else:
        run_wine("sc", "stop", "Depot", check=False)
    wait_until(lambda: machine.get_service_status()["stop_reason"] == "it is stopped")
    assert machine.host.read_events("service_crashed")


def test_undo_does_not_wait_for_a_helper_that_never_ends(machine):
    machine.install_service("helper")
    settings = read_settings()
    machine.start_agent()
    machine.run_tocsin(*ADOPT, "Depot", "--apply")
    machine.run_tocsin("service", "adopt", "Depot", "--undo")
    assert read_settings() == settings
    assert (machine.count_saves(), machine.wait_for_reply()) == (2, 1)


def test_undo_restarts_a_service_whose_image_path_an_installer_has_rewritten(machine):
    machine.install_service("direct")
    machine.start_agent()
    machine.run_tocsin(*ADOPT, "Depot", "--apply")
    original_command = re.search(r"--run: (.*)", read_settings())[1].strip()
    run_wine("reg", "add", SERVICE_KEY, "/v", "ImagePath", "/d", original_command, "/f")
    assert "--run:" not in read_settings()
    machine.run_tocsin("service", "adopt", "Depot", "--undo")
    assert (machine.count_saves(), machine.wait_for_reply()) == (2, 1)


def test_failed_adoption_leaves_the_service_as_it_was(machine):
    machine.install_service("undebugged")
    settings, config = read_settings(), machine.host.config_path.read_text()
    machine.start_agent()
    assert machine.run_tocsin(*ADOPT, "Depot", "--apply", check=False).returncode == 1
    assert (read_settings(), machine.host.config_path.read_text()) == (settings, config)
    assert (machine.count_saves(), machine.wait_for_reply()) == (1, 1)


def test_service_keeps_its_port_after_tocsin_is_removed(machine, tmp_path):
    machine.create_service("direct")
    program_directory = tmp_path / "programs"
    program_directory.mkdir()
    for name in ("tocsin.exe", "tocsin-service-host.exe"):
        shutil.copy(WINDOWS_DIRECTORY / name, program_directory)
    machine.tocsin = program_directory / "tocsin.exe"
    machine.host.add_service(name="depot", windows_service="Depot", listen=machine.host.listen)
    machine.run_tocsin("service", "adopt", "Depot", "--apply")
    assert "tocsin-service-host.exe" in read_settings()
    for path in program_directory.glob("*.exe"):
        path.unlink()
    run_wine("sc", "start", "Depot")
    assert machine.wait_for_reply() == 1
