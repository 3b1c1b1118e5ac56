"""In enforce mode the gate is closed from boot on, although no Tocsin process runs."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.test_adopt import STORE_SOURCE, adopt_store, host, send_request  # noqa: F401

# flake8: noqa: F811
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

DROP_IN_DIRECTORY = "/etc/systemd/system/store.service.d"
# The test host has removed the package's link.
REBOOT_SCRIPT = """
systemctl stop 'store.*' 'tocsin*' sysinit.target
systemctl kill --signal=KILL tocsin-loader || true
if mountpoint -q /run/tocsin-loader/pins; then umount --lazy /run/tocsin-loader/pins; fi
rm -rf /run/tocsin /run/tocsin-loader /run/systemd/system/*
dpkg --listfiles tocsin | grep -q /sysinit.target.wants/tocsin-boot-gate.service
systemctl add-wants sysinit.target tocsin-boot-gate.service
"""


def reboot(host):
    """Discard what a reboot discards. The next unit that starts pulls in sysinit.target."""
    host.run_shell(REBOOT_SCRIPT)
    host.wait_until_unloaded()


def start_and_wait_for_listener(host, unit="store"):
    host.start_unit(unit)
    wait_until(lambda: host.run_shell("ss -Hltn sport = 7000").stdout)


def list_tocsin_processes(host):
    return [name for name in host.run_shell("ps -eo comm").stdout.split() if "tocsin" in name]


@pytest.mark.parametrize(
    "later_settings",
    ["", "[Unit]\nDefaultDependencies=no\nBefore=network.target", "[Service]\nSlice=shop.slice"],
    ids=["unchanged", "early", "moved"],
)
def test_input_waits_after_a_reboot_until_the_agent_serves(host, later_settings):
    adopt_store(host, "--mode", "enforce")
    host.write_file(f"{DROP_IN_DIRECTORY}/zz-override.conf", later_settings)
    reboot(host)
    # The gate comes from the last good state.
    config = host.config_path.read_text()
    host.config_path.write_text("typo")
    start_and_wait_for_listener(host)
    host.run_shell("nft flush ruleset")
    assert list_tocsin_processes(host) == []
    assert send_request(host, "ping", timeout_seconds=1.5) == ""

    host.config_path.write_text(config)
    host.start_unit("tocsin")
    assert send_request(host, "ping") == "ok"


@pytest.mark.parametrize("network, expected_reply", [("127.0.0.0/8", "ok"), ("10.0.0.0/8", "")])
def test_exempt_networks_need_no_agent_after_a_reboot(host, network, expected_reply):
    adopt_store(host, "--mode", "enforce")
    (record_path,) = (host.root / "var/lib/tocsin-loader").glob("*.record")
    record = record_path.read_bytes()
    host.run_shell(f"""sed -i '/^unit = /a exempt_networks = ["{network}"]' /etc/tocsin/*.toml""")
    host.run("config", "reload")
    wait_until(lambda: len(record_path.read_bytes()) >= len(record) + 32)
    reboot(host)
    start_and_wait_for_listener(host)
    timeout_seconds = 20 if expected_reply else 1.5
    assert send_request(host, "ping", timeout_seconds) == expected_reply


@pytest.mark.parametrize("address", ["7000", "127.0.0.1:7000"])
def test_activated_socket_queues_no_input_after_a_reboot(host, address):
    host.write_file("/etc/systemd/system/store.socket", f"[Socket]\nListenStream={address}")
    source = STORE_SOURCE.replace('create_server(("127.0.0.1", 7000))', "socket(fileno=3)")
    adopt_store(host, "--mode", "enforce", settings="[Unit]\nRequires=store.socket", source=source)
    reboot(host)
    start_and_wait_for_listener(host, "store.socket")
    assert send_request(host, "ping", timeout_seconds=1.5) == ""
    assert host.get_main_pid("store") == 0
    host.start_unit("tocsin")
    assert send_request(host, "ping") == "ok"
    for script in ("systemctl stop store.service", "systemctl stop store.service tocsin"):
        host.run_shell(script)
        host.start_unit("tocsin")
        assert send_request(host, "ping") == "ok"


@pytest.mark.parametrize(
    "mode, file_name, expected_slice",
    [
        ("enforce", "override.conf", "system.slice"),
        ("enforce", "zz-override.conf", "shop.slice"),
        ("observe", "override.conf", "shop.slice"),
    ],
)
def test_unit_stays_attached_after_a_change_of_its_slice(host, mode, file_name, expected_slice):
    adopt_store(host, "--mode", mode)
    host.write_file(f"{DROP_IN_DIRECTORY}/{file_name}", "[Service]\nSlice=shop.slice")
    host.run_shell("systemctl daemon-reload; systemctl restart store")
    process_id = host.get_main_pid("store")
    assert f"/{expected_slice}/" in host.run_shell(f"cat /proc/{process_id}/cgroup").stdout
    wait_until(lambda: host.get_service_status().get("pid") == process_id)
    assert wait_until(lambda: send_request(host, "ping")) == "ok"
    wait_until(lambda: host.get_service_status()["guard"]["input_bytes"] > 0)


@pytest.mark.xfail(raises=AssertionError, reason="only the agent follows a unit to another slice")
def test_gate_holds_a_unit_whose_later_drop_in_file_overrides_its_slice(host):
    adopt_store(host, "--mode", "enforce")
    host.close_gates()
    host.write_file(f"{DROP_IN_DIRECTORY}/zz-override.conf", "[Service]\nSlice=shop.slice")
    host.run_shell("systemctl stop store")
    start_and_wait_for_listener(host)
    assert send_request(host, "ping", timeout_seconds=5) == ""


def test_gate_stays_open_for_a_client_that_saves_during_a_shutdown(host):
    adopt_store(host, "--mode", "enforce")
    script = "sleep 4; exec 3<>/dev/tcp/127.0.0.1/7000; printf save >&3; cat <&3 >/opt/reply"
    host.write_file("/opt/save.sh", script)
    settings = "ExecStart=sleep 1h\nExecStop=bash /opt/save.sh\nTimeoutStopSec=15"
    unit = f"[Unit]\nAfter=store.service\n[Service]\n{settings}"
    host.write_file("/etc/systemd/system/client.service", unit)
    host.start_unit("client")
    host.run_shell("systemctl stop sysinit.target client store tocsin")
    assert (host.root / "opt/reply").read_text() == "ok"


def test_unit_that_precedes_the_network_is_not_ordered_after_the_agent(host):
    adopt_store(host, "--mode", "enforce", settings="[Unit]\nBefore=network.target")
    assert "tocsin.service" not in host.run_shell("systemctl show -P After store").stdout


def test_unit_does_not_start_without_its_gate(host):
    adopt_store(host, "--mode", "enforce")
    reboot(host)
    host.run_shell("echo damaged | tee /var/lib/tocsin-loader/*.record")
    assert "Assertion failed" in host.run_shell("systemctl start store", check=False).stderr
    host.start_unit("tocsin")
    wait_until(lambda: host.run_shell("systemctl start store", check=False).returncode == 0)
    assert wait_until(lambda: send_request(host, "ping")) == "ok"


@pytest.mark.parametrize(
    "script",
    [
        "sed -i 's/\"enforce\"/\"observe\"/' /etc/tocsin/tocsin.toml; tocsin config reload",
        "systemctl stop tocsin; tocsin service adopt store --undo",
        "dpkg --no-triggers --remove tocsin",
    ],
    ids=["observe", "undo", "removal"],
)
def test_end_of_enforcement_leaves_nothing_for_the_next_boot(host, script):
    adopt_store(host, "--mode", "enforce")
    assert host.run_shell(f"ls {DROP_IN_DIRECTORY} /var/lib/tocsin-loader/*.record").stdout
    host.run_shell(script)
    leftovers = f"ls -A /var/lib/tocsin-loader; ls -d {DROP_IN_DIRECTORY}"
    wait_until(lambda: host.run_shell(leftovers, check=False).stdout == "")
    host.run_shell("systemctl restart store")
    assert wait_until(lambda: send_request(host, "ping")) == "ok"


def test_service_that_was_removed_before_a_reboot_is_released_by_the_agent(host):
    config = host.config_path.read_text()
    adopt_store(host, "--mode", "enforce")
    reboot(host)
    host.config_path.write_text(config)
    start_and_wait_for_listener(host)
    host.start_unit("tocsin")
    assert send_request(host, "ping") == "ok"
    assert "tocsin" not in host.run_shell("systemctl cat store").stdout
