"""The installer and the shipped programs, which start no replica under Wine."""

import json
import shutil
import subprocess

import pytest

from harness.cluster import ROOT_DIRECTORY, Cluster, wait_until
from tests.system.joined_fleet import JoinedFleet
from tests.windows.wine import WINE, exchange, run_wine
from toys import load_toys

PING = b"\0\0\0\1P"
TRIGGER = b"\0\0\0\x54LN\0\x50" + b"A" * 72 + b"BBBBBB\0\0"  # It returns to an unmapped address.


@pytest.fixture
def install_directory(tmp_path, monkeypatch):
    prefix = tmp_path / "prefix"
    monkeypatch.setenv("WINEPREFIX", str(prefix))
    # Wine stops its services once no other program is running.
    session = subprocess.Popen([WINE, "cmd"], stdin=subprocess.PIPE)
    yield prefix / "drive_c/Program Files/Tocsin"
    subprocess.run(["/usr/lib/wine/wineserver", "--kill"])
    session.communicate()
    shutil.rmtree(prefix)


def install_package(directory, version, check=True):
    command = [ROOT_DIRECTORY / "packaging/windows/build-msi.sh", directory, version]
    package = "Z:" + subprocess.check_output(command, text=True).strip().replace("/", "\\")
    return package, run_wine("msiexec", "/qn", "/i", package, check=check).returncode


def test_installed_service_only_relays_and_can_be_upgraded(tmp_path, install_directory, request):
    cluster = Cluster(tmp_path / "fleet", 3)
    request.addfinalizer(cluster.close)
    windows_host, *linux_hosts = cluster.hosts
    toy = load_toys()["freight"]
    for host in linux_hosts:
        host.add_toy(toy)
        host.start()
    windows_host.add_toy(toy, command=[r"C:\Program Files\Tocsin\toys\freightd.exe", "{port}"])

    def run_tocsin(*arguments):
        return run_wine(install_directory / "tocsin.exe", *arguments, check=False).stdout

    def read_service_status():
        status = json.loads(run_tocsin("status", "--json") or "{}")
        return status.get("serving") and status["services"][0]["verification_error"] and status

    install_package(tmp_path, "1.0.0")
    assert "RUNNING" in run_wine("sc", "query", "Tocsin").stdout
    public_key = run_tocsin("key", "generate", f"Z:{tmp_path}/clé 東.key")
    assert public_key == run_tocsin("key", "show", f"Z:{tmp_path}/clé 東.key")
    assert (tmp_path / "clé 東.key").exists()
    shutil.copy(cluster.directory / "roster.signed", install_directory.parent)
    shutil.copytree(windows_host.directory, install_directory, dirs_exist_ok=True)
    status = wait_until(read_service_status)
    assert not status["services"][0]["can_verify"]
    assert any("may not protect it: the confinement self-test" in w for w in status["warnings"])
    assert "confinement self-test failed" in (install_directory / "agent.log").read_text()
    assert exchange(windows_host, PING).endswith(b"PONG")
    assert 'tocsin_service_can_verify{service="freight"} 0' in run_tocsin("metrics", "show")

    linux_hosts[0].wait_until_serving()
    exchange(linux_hosts[0], TRIGGER)
    linux_hosts[1].wait_for_filter_count()
    assert read_service_status()["filter_count"] == 0

    package, _ = install_package(tmp_path, "1.1.0")
    wait_until(read_service_status)
    events = (install_directory / "data/events.jsonl").read_text()
    assert events.count('"agent_started"') == 2
    assert install_package(tmp_path, "1.0.1", check=False)[1] != 0

    run_wine("msiexec", "/qn", "/x", package)
    # Wine's installer does not wait for the service's process, whose file may still be in use.
    assert {path.name for path in install_directory.glob("*.exe")} <= {"tocsin.exe"}
    wait_until(lambda: run_wine("sc", "query", "Tocsin", check=False).returncode != 0)
    assert (install_directory / "data/store.db").exists()
    with pytest.raises(ConnectionRefusedError):
        exchange(windows_host, PING)


def test_join_starts_the_installed_service_or_a_detached_agent(
    tmp_path, install_directory, request
):
    fleet = JoinedFleet(tmp_path / "fleet")
    request.addfinalizer(fleet.close)
    install_package(tmp_path, "1.0.0")
    program_path = install_directory / "tocsin.exe"
    directory = f"Z:{tmp_path}/detached"
    for name, options in {"packaged": [], "detached": ["--directory", directory]}.items():
        options += ["--name", name, "--port", fleet.ports.reserve_ports()]
        token = fleet.create_token()["token"]
        assert "has joined" in run_wine(program_path, "join", token, *options).stdout
    for options in ([], ["-c", f"{directory}/tocsin.toml"]):
        assert json.loads(run_wine(program_path, "status", "--json", *options).stdout)["host"]
    fleet.wait_for_names(["first", "packaged", "detached"])
