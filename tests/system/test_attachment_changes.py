"""An attachment belongs to its unit: no edit opens its gate, and none leaves it closed."""

import os
import select
import socket

import pytest

from harness.cluster import wait_until
from tests.system.packaged_host import CLIENT_ADDRESS, ON_CLIENT, SERVER_ADDRESS
from tests.system.test_adopt import (  # noqa: F401
    STORE_SOURCE,
    adopt_store,
    has_restart_policy,
    host,
    send_request,
    start_store,
)

# flake8: noqa: F811
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

CONFIG_PATH = "/etc/tocsin/tocsin.toml"
PIN_DIRECTORY = "/run/tocsin-loader/pins"
CGROUP = "/sys/fs/cgroup/system.slice/store.service"
MOVE_SCRIPT = f"""systemctl stop tocsin
mv /var/lib/tocsin/data /var/lib/tocsin/moved
sed -i '/^data_directory/d; 1i data_directory = "/var/lib/tocsin/moved"' {CONFIG_PATH}"""
ROOT_AGENT_SCRIPT = """systemctl stop tocsin
systemd-run -u foreground tocsin agent
until tocsin status --json | grep -q '"running": *true'; do sleep 0.1; done
systemctl stop foreground"""
# It calls bpf(2) with BPF_OBJ_GET, and then with BPF_MAP_LOOKUP_ELEM for each service ID.
RING_COUNT_SOURCE = f"""
import ctypes, struct
def call_bpf(command, layout, *fields):
    attributes = struct.pack(layout, *fields)
    return ctypes.CDLL(None).syscall(321, command, attributes, len(attributes))
path = ctypes.create_string_buffer(b"{PIN_DIRECTORY}/event_rings")
descriptor, count = call_bpf(7, "Q", ctypes.addressof(path)), 0
for key in map(ctypes.c_uint32, range(8)):
    count += call_bpf(1, "IQQ", descriptor, ctypes.addressof(key), ctypes.addressof(path)) == 0
print(count)
"""


def edit_config(host, old_text, new_text):
    text = host.config_path.read_text()
    assert old_text in text
    host.config_path.write_text(text.replace(old_text, new_text))


def end_lease(host):
    """The roster gains a host that never answers."""
    host.run_shell(
        """systemctl stop tocsin; cd /run
        echo "dock-2,Hull,192.0.2.9,$(tocsin key generate other.key)" >>inventory.csv
        tocsin roster build inventory.csv -o absent.json
        tocsin roster sign absent.json --key operator.key -o absent.signed
        rm -f /var/lib/tocsin/roster.signed /var/lib/tocsin/data/witnesses
        tocsin roster apply absent.signed; systemctl start tocsin"""
    )
    host.wait_for_status(lambda status: status["services"][0]["gate"] == "holding")


def find_observer(host):
    """Return its process ID as text, or "". A recorder has the same name, and is younger."""
    return host.run_shell("pgrep -ox tocsin-observer", check=False).stdout.strip()


def count_attachments(host):
    """A detachment in between would let the held input in."""
    return host.run_shell("journalctl -o cat -u tocsin-loader").stdout.count("attached service=")


def test_table_changes_while_the_gate_stays_closed(host):
    adopt_store(host, "--mode", "enforce", settings="[Install]\nAlias=depot.service")
    host.run_shell("systemctl enable store")
    end_lease(host)
    with host.enter_network(), socket.socket() as client:
        client.setblocking(False)
        client.connect_ex(("127.0.0.1", 7000))
        for old_text, new_text in [
            ('name = "store"', 'name = "depot"'),
            ('unit = "store.service"', 'unit = "depot.service"'),
            ('unit = "depot.service"', f'cgroup = "{CGROUP}"'),
        ]:
            edit_config(host, old_text, new_text)
            host.run("config", "reload")
            host.wait_for_status(lambda status: status["services"][0]["running"])
            assert select.select([], [client], [], 0)[1] == [], new_text
        assert count_attachments(host) == 1
        assert not has_restart_policy(host)
        host.run("gate", "open", "depot", "--for", "1m")
        client.settimeout(60)
        client.sendall(b"ping")
        assert client.recv(64) == b"ok"


@pytest.mark.parametrize("script", [MOVE_SCRIPT, ROOT_AGENT_SCRIPT], ids=["moved", "root"])
@pytest.mark.parametrize("is_removed", [False, True])
def test_next_agent_takes_the_attachment_over(host, script, is_removed):
    adopt_store(host, "--mode", "enforce")
    observer = find_observer(host)
    host.run_shell(script)
    if is_removed:
        host.run_shell(f"sed -i '/^# BEGIN/,$d' {CONFIG_PATH}")
    host.start_unit("tocsin")
    if is_removed:
        host.wait_until_unloaded()
    else:
        host.wait_until_serving()
        assert (find_observer(host) == observer) == (script == MOVE_SCRIPT)
    assert send_request(host, "ping") == "ok"
    assert has_restart_policy(host) != is_removed


def test_undo_releases_the_attachment_of_another_agent(host):
    adopt_store(host, "--mode", "enforce")
    host.run_shell(MOVE_SCRIPT)
    host.run("service", "adopt", "store", "--undo")
    host.wait_until_unloaded()
    assert send_request(host, "ping") == "ok"


@pytest.mark.parametrize("target", ['unit = "depot.service"', f'cgroup = "{CGROUP}"'])
def test_adopt_recognises_another_name_of_the_unit(host, target):
    start_store(host, settings="[Install]\nAlias=depot.service")
    host.append_config(f'\n[[service]]\nname = "parcels"\n{target}\n')
    host.run_shell("systemctl enable store; tocsin config reload")
    assert "already adopted as parcels" in host.run("service", "adopt", "store", "--apply").stdout
    assert [service["name"] for service in host.query("service", "discover")] == ["parcels"]
    result = host.run("service", "adopt", "store", "--undo", check=False)
    assert result.returncode == 1 and "has no table that" in result.stderr


def test_undo_accepts_the_line_breaks_of_other_editors(host):
    start_store(host)
    for convert_text in (lambda text: text.replace("\n", "\r\n"), str.rstrip):
        host.run("service", "adopt", "store", "--apply")
        host.config_path.write_bytes(convert_text(host.config_path.read_text()).encode())
        host.run("service", "adopt", "store", "--undo")
        assert "store" not in host.config_path.read_text()
        assert host.query("service", "list") == []


def test_detach_all_needs_no_programs(host):
    adopt_store(host, "--mode", "enforce")
    host.run_shell("systemctl stop tocsin tocsin-guard tocsin-loader")
    host.run_shell(
        """mount -t tmpfs tmpfs /sys/kernel/btf
        /usr/lib/tocsin/tocsin-loader --detach-all --state-directory /var/lib/tocsin-loader"""
    )
    host.wait_until_unloaded()
    assert send_request(host, "ping") == "ok"


def test_drop_in_file_follows_the_unit(host):
    adopt_store(host, "--mode", "enforce")
    host.run_shell("cp /etc/systemd/system/store.service /lib/systemd/system/")
    host.run_shell("systemctl revert store")
    wait_until(lambda: has_restart_policy(host))
    host.write_file("/etc/systemd/system/store.service.d/type.conf", "[Service]\nType=oneshot")
    host.run_shell("systemctl daemon-reload")
    show_command = "systemctl show -p LoadState,RestartForceExitStatus store"
    expected_lines = {"LoadState=loaded", "RestartForceExitStatus="}
    wait_until(lambda: set(host.run_shell(show_command).stdout.split()) == expected_lines)


def test_refused_reload_of_systemd_is_repeated(host):
    adopt_store(host)
    # systemd refuses a reload with less than 16 MiB of free space there.
    host.run_shell("mount -o remount,size=$(($(df --output=used /run | tail -1) + 8000))k /run")
    host.set_mode("enforce")
    wait_until(lambda: "Reload failed" in host.run_shell("journalctl -u tocsin-loader").stdout)
    host.run_shell("mount -o remount,size=1g /run")
    wait_until(lambda: has_restart_policy(host))


def test_removed_links_are_restored(host):
    adopt_store(host)
    list_command = f"ls {PIN_DIRECTORY}/process_links"
    expected_names = host.run_shell(list_command).stdout
    host.run_shell(f"rm -r {PIN_DIRECTORY}/process_links")
    wait_until(lambda: host.run_shell(list_command, check=False).stdout == expected_names)
    host.run_shell("systemctl kill --signal=SEGV store")
    wait_until(lambda: host.get_service_status()["detector"]["crash_count"] == 1)


def test_detachment_frees_the_event_ring(host):
    host.start_unit("memcached")
    host.run("service", "adopt", "memcached", "--apply")
    adopt_store(host)
    host.run("service", "adopt", "store", "--undo")
    assert host.run_shell(f"python3 -c '{RING_COUNT_SOURCE}'").stdout == "1\n"


def test_allow_applies_in_observe_mode(host):
    source = STORE_SOURCE.replace("127.0.0.1", "0.0.0.0")
    adopt_store(host, "--allow", "198.51.100.0/24", source=source)
    script = f"exec 3<>/dev/tcp/{SERVER_ADDRESS}/7000; echo >&3; cat <&3"
    assert host.run_shell(f"{ON_CLIENT} timeout 1 bash -c '{script}'", check=False).stdout == ""
    assert host.get_service_status()["guard"]["denied_count"] > 0
    edit_config(host, "198.51.100.0/24", f"{CLIENT_ADDRESS}/32")
    host.run("config", "reload")
    assert host.run_shell(f"{ON_CLIENT} bash -c '{script}'").stdout == "ok"


def test_config_check_names_a_missing_unit(host):
    host.add_service(name="store", unit="stoer.service")
    result = host.run("config", "check", check=False)
    assert result.returncode == 1 and "stoer.service" in result.stderr


def test_service_without_alerts_is_served_before_its_build_is_recorded(host):
    # Only a replica has such a low process ID.
    delay = "import os, time\nif os.getpid() < 20: time.sleep(3600)\n"
    start_store(host, source=delay + STORE_SOURCE)
    host.add_service(name="store", unit="store.service", mode="enforce")
    host.append_config('[service.replica]\nstartup_timeout = "5m"\n')
    host.run("config", "reload")
    wait_until(lambda: has_restart_policy(host))
    assert send_request(host, "ping") == "ok"
    assert not host.get_service_status()["running"]
