"""A Windows host's verdict claims no more than the replay showed. Alerts hold only filler bytes."""

import pytest

from harness.cluster import Host
from tests.system import alerts
from tests.system.effect_toys import TOYS, create_files
from tests.system.test_fleet_status import read_host_states
from tests.windows.test_replica_fidelity import add_service, start_and_assert_can_verify
from tests.windows.test_replica_fidelity import back_end_port, service_directory  # noqa: F401
from tests.windows.test_service_patterns import make_overflow, wait_until_covered
from tests.windows.wine import exchange
from toys import client

# flake8: noqa: F811
OVERFLOW = make_overflow(b"R")
EFFECT_TYPES = {
    "file-write": alerts.FILE_WRITE,
    "library-load": alerts.LIBRARY_LOAD,
    "class-loading": alerts.CLASS_LOADING,
    "script-injection": alerts.SCRIPT_INJECTION,
}


def check_alert(host, action, request=OVERFLOW, alert_type=alerts.EXECUTION_CONTROL):
    """Return the output of `tocsin alert ACTION`."""
    location = (0, 41, 8) if request == OVERFLOW else (0, 0, 8)
    path = host.directory / "test.alert"
    path.write_bytes(alerts.encode_alert("depot", [request], location, alert_type))
    return host.run("alert", action, path, check=False).stdout


def start_service(cluster, directory, condition, *arguments, **settings):
    host = cluster.hosts[0]
    settings |= {"environment": [f"CONDITION={condition}"], "working_directory": f"Z:{directory}"}
    add_service(host, *arguments, **settings)
    start_and_assert_can_verify(cluster, host)
    return host


@pytest.mark.parametrize("condition", ["file", "listing", "start-file"])
def test_replay_that_lacks_a_file_of_the_host_refutes_nothing(cluster, tmp_path, condition):
    (tmp_path / "enabled.txt").touch()
    host = start_service(cluster, tmp_path, condition)
    output = check_alert(host, "submit")
    assert "unverifiable" in output and "lacks file=" in output and tmp_path.name in output
    assert host.get_service_status()["alert_state"] == "unverifiable"
    assert "unverifiable" in read_host_states(cluster.hosts[2])["host-0"]


def test_file_that_the_host_lacks_too_leaves_a_refutation(cluster, tmp_path):
    host = start_service(cluster, tmp_path, "file")
    assert "refuted" in check_alert(host, "submit")
    assert host.get_service_status()["alert_state"] == "not_reproduced"
    assert host.get_status()["warnings"] == []


def test_back_end_without_a_stub_refutes_nothing(cluster, tmp_path, back_end_port):
    host = start_service(cluster, tmp_path, "", "back-end", back_end_port)
    assert f'lacks back_end="127.0.0.1:{back_end_port}"' in check_alert(host, "verify")


def test_long_sleep_refutes_nothing(cluster, tmp_path):
    host = start_service(cluster, tmp_path, "long-sleep", replica={"replay_timeout": "2m"})
    output = check_alert(host, "verify")
    assert "unverifiable" in output and "reaches limit=" in output


def test_replay_that_times_out_is_inconclusive(cluster, tmp_path):
    host = start_service(cluster, tmp_path, "long-sleep", replica={"replay_timeout": "500ms"})
    assert "inconclusive" in check_alert(host, "verify")


def test_listed_file_makes_the_alert_verifiable(cluster, service_directory):
    path = service_directory / "enabled.txt"
    path.touch()
    host = start_service(cluster, service_directory, "file", replica={"files": [f"Z:{path}"]})
    assert "verified" in check_alert(host, "submit")
    wait_until_covered(host)
    assert [entry["state"] for entry in host.query("filter", "list")] == ["enforced"]


def test_overflow_that_needs_a_missing_file_blocks_no_input(cluster, tmp_path):
    (tmp_path / "enabled.txt").touch()
    host = start_service(cluster, tmp_path, "no-file")
    assert "verified" in check_alert(host, "submit")
    wait_until_covered(host)
    assert [entry["state"] for entry in host.query("filter", "list")] == ["contained"]
    assert exchange(host, OVERFLOW) == b"-1\n"


def test_effect_alerts_are_unverifiable_and_pass_through_a_windows_host(cluster, tmp_path):
    windows_host, host, origin = cluster.hosts
    receiver = cluster.hosts[1] = Host(host.directory, host.peer_port, host.port)
    toy = TOYS["file-write"]
    add_service(windows_host)
    for host in (origin, receiver):
        directory = tmp_path / f"service-{host.port}"
        create_files(directory)
        host.add_toy(toy, name="depot", working_directory=directory)
    cluster.start([windows_host, origin])
    for name, alert_type in EFFECT_TYPES.items():
        output = check_alert(windows_host, "verify", b"Rharmless\n", alert_type)
        assert "unverifiable" in output and f"a probe for {name}" in output

    origin.wait_for_status(lambda status: status["services"][0]["can_verify"])
    client.run_session(toy, origin.port, toy.build_trigger())
    origin.wait_for_filter_count()
    windows_host.wait_for_status(lambda s: s["services"][0]["alert_state"] == "unverifiable")
    assert "unverifiable" in read_host_states(origin)["host-0"]
    origin.stop()
    cluster.start([receiver])
    receiver.wait_for_filter_count()

    windows_host.stop()
    cluster.start([windows_host])
    windows_host.wait_for_status(lambda s: any("file-write" in text for text in s["warnings"]))
    assert exchange(windows_host, b"Rbenign\n") == b"0\n"
    assert windows_host.get_status()["filter_count"] == 0
