"""tocsin-loader: who may use it, and what its failures do."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.test_adopt import (  # noqa: F401
    adopt_store,
    has_restart_policy,
    host,
    send_request,
    start_store,
)

# flake8: noqa: F811
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

FLEET_CONFIG = "/srv/fleet/host-0/tocsin.toml"


def start_second_agent(host, user, table, host_keys=""):
    """Start an agent whose configuration belongs to `user`. Return its service's status reader."""
    host.run_shell("tocsin init /srv/fleet --hosts 1 --base-port 18000")
    path = host.root / FLEET_CONFIG.lstrip("/")
    path.write_text(f'{path.read_text()}{host_keys}\n[[service]]\nname = "store"\n{table}\n')
    host.run_shell(
        f"""chown -R {user} /srv/fleet
        systemd-run -u second -p User={user} tocsin agent -c {FLEET_CONFIG}"""
    )

    def read_status():
        return host.run_shell(f"tocsin status -c {FLEET_CONFIG}", check=False).stdout

    return read_status


@pytest.mark.parametrize(
    "user, reason", [("nobody", "no --grant"), ("tocsin", "may protect only the units")]
)
def test_user_cannot_protect_a_unit_that_root_has_not_listed(host, user, reason):
    start_store(host)
    read_status = start_second_agent(host, user, 'unit = "store"')
    wait_until(lambda: reason in read_status())
    assert send_request(host, "ping") == "ok"


def test_configuration_that_the_agent_can_change_grants_nothing(host):
    start_store(host)
    host.add_service(name="store", unit="store")
    host.run_shell("chown tocsin /etc/tocsin")
    assert "other than root can change /etc/tocsin" in host.run("config", "reload", check=False).stderr


@pytest.mark.parametrize("directory", ["/sys/fs/cgroup", "/etc", "/sys/fs/cgroup/system.slice"])
def test_directory_that_cannot_be_a_service_is_refused(host, directory):
    host.add_service(name="store", cgroup=directory)
    assert f'cgroup="{directory}"' in host.run("config", "reload", check=False).stderr
    assert host.get_status()["services"] == []


def test_attached_command_gets_no_privileged_port_by_a_second_request(host):
    source = r"""
import fcntl, os, socket
directory = b"/sys/fs/cgroup/system.slice/tocsin.service/tocsin-service-test"
os.mkdir(directory)
def encode_field(number, value): return bytes([number << 3 | 2, len(value)]) + value
lock = os.open(directory, os.O_RDONLY)
fcntl.flock(lock, fcntl.LOCK_SH)
fields = encode_field(1, b"/x") + encode_field(2, b"t") + encode_field(4, directory)
is_launched, capture_bytes, privileged_port = b"\x28\x01", b"\x38\x80\x80\x10", b"\xa0\x01\x17"
for port in b"", privileged_port:
    client = socket.socket(socket.AF_UNIX)
    client.connect("/run/tocsin-loader/loader.sock")
    client.send(b"\x08\x01" + encode_field(2, fields + is_launched + capture_bytes + port))
    print(client.recv(1000))
"""
    host.write_file("/opt/client.py", source)
    command = "setpriv --reuid tocsin --regid tocsin --clear-groups python3 /opt/client.py"
    first_reply, second_reply = host.run_shell(command).stdout.splitlines()
    assert first_reply.endswith("-test'") and "may bind only the ports" in second_reply


def test_malformed_requests_do_not_stop_the_loader(host):
    source = """
import random, socket
generator = random.Random(1)
idle_client = socket.socket(socket.AF_UNIX)
idle_client.connect("/run/tocsin-loader/loader.sock")
for _ in range(500):
    with socket.socket(socket.AF_UNIX) as client:
        client.connect("/run/tocsin-loader/loader.sock")
        service = b"\\x12\\x01s" + generator.choice([b"\\x1a", b"\\x22"]) + b"\\x08"
        request = bytes([8, generator.randrange(9), 18, 13]) + service + generator.randbytes(8)
        client.sendall(generator.choice([request, generator.randbytes(40)]))
        assert client.recv(65536)
"""
    host.write_file("/opt/client.py", source)
    run = host.describe_run("tocsin-loader")
    host.run_shell("runuser -u tocsin python3 /opt/client.py; python3 /opt/client.py")
    assert host.describe_run("tocsin-loader") == run


def test_refused_kernel_programs_are_named_and_change_nothing(host):
    start_store(host)
    drop_in = "[Service]\nSystemCallFilter=~bpf\nSystemCallErrorNumber=EPERM\n"
    host.write_file("/etc/systemd/system/tocsin-loader.service.d/test.conf", drop_in)
    host.run_shell("systemctl daemon-reload; systemctl restart tocsin-loader")
    wait_until(lambda: "tocsin-loader/loader.sock" in host.run_shell("ss -Hlx").stdout)
    original_config = host.config_path.read_text()
    error = host.run("service", "adopt", "store", "--apply", "--mode", "enforce", check=False).stderr
    assert "BPF" in error
    assert host.config_path.read_text() == original_config
    assert "tocsin" not in host.run_shell("systemctl cat store").stdout
    host.wait_until_unloaded()


@pytest.mark.parametrize("mode", ["observe", "enforce"])
def test_status_shows_a_dead_loader_until_its_restart(host, mode):
    adopt_store(host, "--mode", mode)
    run, observers = host.describe_run("store"), host.run_shell("pidof tocsin-observer").stdout
    host.run_shell("systemctl stop tocsin-loader")
    host.wait_for_status(lambda status: any("is not guarded" in w for w in status["warnings"]))
    assert send_request(host, "ping") == "ok"
    host.start_unit("tocsin-loader")
    host.wait_for_status(lambda status: status["serving"] and not status["warnings"])
    assert send_request(host, "ping") == "ok"
    assert host.describe_run("store") == run
    assert host.run_shell("pidof tocsin-observer").stdout == observers


def test_packaged_loader_replaces_one_that_a_command_has_started(host):
    adopt_store(host)
    host.run_shell("systemctl stop tocsin-loader")
    host.wait_for_status(lambda status: not status["serving"])
    host.run("service", "adopt", "store")
    host.start_unit("tocsin-loader")
    host.wait_until_serving()


def test_dead_observer_is_replaced(host):
    adopt_store(host, "--mode", "enforce")
    host.run_shell("kill -KILL $(pidof tocsin-observer)")
    wait_until(lambda: len(host.read_events("service_started")) == 2)
    assert send_request(host, "ping") == "ok"


def test_root_agent_starts_a_loader_that_ends_with_the_last_attachment(host):
    start_store(host)
    host.run_shell("systemctl stop tocsin tocsin-loader")
    table = 'cgroup = "/sys/fs/cgroup/system.slice/store.service/"'
    start_second_agent(host, "root", table, 'loader_socket = "/run/second/loader.sock"')
    script = f"tocsin status --json -c {FLEET_CONFIG} | tr -d ' \\n'"
    wait_until(lambda: "127.0.0.1:7000" in host.run_shell(script, check=False).stdout)
    assert send_request(host, "ping") == "ok"
    host.run_shell(f"sed -i '/^..service..$/,$d' {FLEET_CONFIG}")
    host.run_shell(f"tocsin config reload -c {FLEET_CONFIG}")
    wait_until(lambda: "tocsin-loader" not in host.run_shell("ps -eo comm").stdout)
    host.wait_until_unloaded()


def test_root_agent_starts_a_loader_that_outlives_it_only_for_an_enforced_service(host):
    start_store(host)
    host.run_shell("systemctl stop tocsin tocsin-loader")
    start_second_agent(host, "root", 'unit = "store.service"')
    wait_until(lambda: has_restart_policy(host))
    # A loader in the background would end with the agent's unit.
    host.run_shell("mkdir /sys/fs/cgroup/loader")
    host.run_shell("pgrep -x tocsin-loader >/sys/fs/cgroup/loader/cgroup.procs")
    host.close_gates("second")
    host.run_shell("sleep 1; pgrep -x tocsin-loader")
    host.run_shell("/usr/lib/tocsin/tocsin-loader --detach-all")
    host.wait_until_unloaded()
    assert send_request(host, "ping") == "ok"
