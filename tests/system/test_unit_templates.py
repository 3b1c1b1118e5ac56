"""A socket unit with Accept=yes starts a unit for each client. Their template is the service."""

import pytest

from harness.cluster import wait_until
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.test_adopt import host, pytestmark  # noqa: F401
from tests.system.test_boot_gate import reboot
from tests.system.test_check_accuracy import compile_toy
from tests.system.test_unit_sockets import Client, assert_input_waits_for_the_agent, list_ports

# flake8: noqa: F811
INETD_SETTINGS = "User=www-data\nStandardInput=socket\nExecStart=/opt/inetd_label 0"
DESCRIPTOR_SETTINGS = "DynamicUser=yes\nExecStart=/opt/inetd_label 3"
SOCKET_UNIT = "[Socket]\nListenStream=7000\nAccept=yes"


def start_socket(host, settings):
    compile_toy("inetd_label.c", host.root / "opt", "")
    text = f"[Service]\nEnvironment=DEPOT=Hull\n{settings}\n"
    host.write_file("/etc/systemd/system/depot-label@.service", text)
    host.write_file("/etc/systemd/system/depot-label.socket", SOCKET_UNIT)
    host.start_unit("depot-label.socket")


def send_line(host, text):
    client = Client(host, request=f"{text}\n")
    with client.socket:
        try:
            return client.read_reply()
        except ConnectionResetError:
            return ""


@pytest.mark.parametrize("settings", [INETD_SETTINGS, DESCRIPTOR_SETTINGS], ids=["stdin", "fd-3"])
def test_one_trigger_protects_every_later_instance(host, settings):
    start_socket(host, settings)
    host.run("service", "adopt", "depot-label@", "--apply", "--mode", "enforce")
    assert send_line(host, "box") == "OK 3 Hull\n"
    assert list_ports(host) == ["[::]:7000"]
    assert host.query("service", "test", "depot-label", "--recent")["reply"].startswith("OK 3 Hull")

    send_line(host, "A" * 96)
    wait_for_coverage(host)
    assert send_line(host, "B" * 104) == ""
    wait_for_service(host, lambda service: service["guard"]["blocked_count"] == 1)
    assert send_line(host, "box") == "OK 3 Hull\n"

    # A client in the instances' slice is not screened.
    host.run_shell(
        """cd /sys/fs/cgroup/system.slice/system-depot*; mkdir client; echo $$ >client/cgroup.procs
        exec bash -c \
        'exec 3<>/dev/tcp/127.0.0.1/7000; echo $0 >&3; cat <&3' """ + "B" * 104,
        check=False,
    )
    wait_for_service(host, lambda service: service["execution_hit_count"] == 1)
    assert len(host.read_events("service_crashed")) == 1
    assert send_line(host, "box") == "OK 3 Hull\n"


def test_gate_and_status_follow_the_socket_unit(host):
    start_socket(host, INETD_SETTINGS)
    host.run("service", "adopt", "depot-label@", "--apply", "--mode", "enforce")
    build_id = host.get_service_status()["build_id"]
    compile_toy("inetd_label.c", host.root / "run", "-O1")
    host.run_shell("cp /run/inetd_label /opt/new; mv /opt/new /opt/inetd_label")
    wait_for_service(host, lambda service: service["build_id"] != build_id)
    host.run_shell("systemctl stop depot-label.socket")
    wait_until(lambda: "not active" in host.get_service_status()["stop_reason"])

    reboot(host)
    host.start_unit("depot-label.socket")
    assert_input_waits_for_the_agent(host, request="box\n")


@pytest.mark.parametrize(
    "script, reason",
    [
        ("echo Slice=system.slice >>depot-label@.service", "default slice"),
        ("systemctl stop depot-label.socket; rm depot-label.socket", "name an instance"),
    ],
    ids=["shared-slice", "no-socket"],
)
def test_unsuitable_template_is_refused(host, script, reason):
    start_socket(host, INETD_SETTINGS)
    host.run_shell(f"cd /etc/systemd/system; {script}; systemctl daemon-reload")
    assert reason in host.run("service", "adopt", "depot-label@", "--apply", check=False).stderr
