"""The package's upgrade attaches the units that version 0.5.0 has wrapped in `tocsin exec`."""

import json
import os
import shutil

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.daemons import DAEMONS, SECRET
from tests.system.execution_filters import wait_for_service
from tests.system.packaged_host import CLIENT_ADDRESS, ON_CLIENT, SERVER_ADDRESS
from tests.system.systemd_host import BUILD_TIMEOUT_SECONDS, EXAMPLE_DIRECTORY, create_systemd_host
from tests.system.test_adopt import send_request, start_store
from toys.redis_module import commands

pytestmark = [
    pytest.mark.upgrade,
    pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users"),
]

# The example of version 0.5.0 passes no arguments.
NODE_SCRIPT = """mkdir /opt/parcels && cd /opt/parcels
echo 'require("http").createServer((q, r) => r.end(q.url)).listen(3000)' >server.js
printf '[Service]\\nUser=www-data\\nExecStart=/usr/bin/node /opt/parcels/server.js' \
>/etc/systemd/system/parcels.service"""
# It saves its records only after both of its stop commands, a request and a signal. SIGTERM
# loses them if it comes first. systemd sends one as soon as `kill` has exited.
STORE_SOURCE = """
import os, pathlib, signal, socket, threading
path, may_save = pathlib.Path("records"), False
records = path.read_bytes() if path.exists() else b""
signals = {signal.SIGINT, signal.SIGTERM}
def wait_for_signal():
    if signal.sigwait(signals) == signal.SIGINT and may_save:
        path.write_bytes(records)
    os._exit(0)
signal.pthread_sigmask(signal.SIG_BLOCK, signals)
threading.Thread(target=wait_for_signal).start()
listener = socket.create_server(("0.0.0.0", 7000))
while True:
    with listener.accept()[0] as client:
        request = client.recv(64)
        may_save |= request == b"save"
        records += request if request.startswith(b"+") else b""
        client.sendall(b"records=" + records)
"""
STORE_SETTINGS = """StateDirectory=store
WorkingDirectory=/var/lib/store
ExecStartPre=/bin/sh -c 'echo start >>starts'
ExecStop=/bin/bash -c 'exec 3<>/dev/tcp/127.0.0.1/7000; printf save >&3; cat <&3'
ExecStop=/bin/kill -INT $MAINPID
"""
DEPENDENT_UNIT = "[Unit]\nRequires=store.service\n[Service]\nExecStart=/bin/sleep 1h\n"
# It kills the conversion before the first call whose arguments start with the pattern.
SYSTEMCTL_SCRIPT = """#!/bin/sh
case "$(cat /proc/$PPID/comm) $*" in "tocsin-convert {pattern}"*)
  if mkdir /run/interrupted; then kill -KILL $PPID; exit; fi
esac
exec /usr/bin/systemctl "$@"
"""
STATE_SCRIPT = """find /etc/tocsin /etc/systemd /run/systemd/system* /usr/lib/tocsin* -type f |
sort | xargs md5sum; dpkg -l tocsin; systemctl show -P InvocationID store tocsin tocsin-guard"""


@pytest.fixture
def host(old_package_path, tmp_path):
    with create_systemd_host(old_package_path, tmp_path) as systemd_host:
        yield systemd_host


def wrap_store(host):
    host.start_unit("tocsin")
    start_store(host, STORE_SETTINGS, STORE_SOURCE)
    host.run("service", "adopt", "store", "--apply")
    host.write_file("/etc/systemd/system/report.service", DEPENDENT_UNIT)
    host.start_unit("report")
    assert send_request(host, "+parcel") == "records=+parcel"
    host.run_shell("rm /var/lib/store/starts")


def assert_store_is_converted(host, expected_start_count=1):
    assert wait_until(lambda: send_request(host, "ping")) == "records=+parcel"
    assert host.run_shell("cat /var/lib/store/starts").stdout == "start\n" * expected_start_count
    host.wait_until_serving()
    status = host.get_service_status()
    assert (status["data_path"], status["mode"]) == ("kernel", "observe")
    assert "differs" not in str(host.get_status()["warnings"])
    assert "tocsin" not in host.run_shell("systemctl cat store").stdout
    host.run_shell("systemctl is-active report; systemctl is-enabled tocsin")
    assert "17400" not in host.run_shell("ip rule").stdout
    assert host.run_shell("dpkg --audit tocsin; find /usr/lib -name tocsin-conversion").stdout == ""


def wrap_example(host, name, unit):
    """Follow the manual of version 0.5.0."""
    host.run_shell(
        f"""cd {EXAMPLE_DIRECTORY}/{name}
        if [ -e prepare.sh ]; then sh prepare.sh; fi
        if [ -e site.conf ]; then cp site.conf /etc/nginx/sites-available/default; fi
        cat service.toml >>/etc/tocsin/tocsin.toml
        cp -r *.service.d ../redis/tocsin-guard.service.d /etc/systemd/system/
        systemctl daemon-reload
        systemctl stop {unit}"""
    )


def test_adopted_unit_stops_gracefully_and_starts_once(host, package_path):
    wrap_store(host)
    old_config = host.config_path.read_text()
    assert "store.service will stop once" in host.run_shell(host.copy_package(package_path)).stdout
    assert_store_is_converted(host)
    backup_path = host.root / "var/backups/tocsin-conversion/etc/tocsin/tocsin.toml"
    assert backup_path.read_text() == old_config
    wait_until(lambda: host.get_service_status()["can_verify"])
    host.run("service", "adopt", "store", "--undo")
    assert host.query("service", "list") == []


@pytest.mark.parametrize(
    "names",
    [
        "nginx openssh dnsmasq memcached",
        "apache samba mosquitto vsftpd",
        "postgresql node etcd",
        "postfix",
        "tomcat",
    ],
)
def test_examples_serve_their_clients_and_have_replicas(host, package_path, names):
    daemons = {name: DAEMONS[name] for name in names.split()}
    for name, daemon in daemons.items():
        host.run_shell(NODE_SCRIPT if name == "node" else f"SECRET={SECRET}\n{daemon.setup_script}")
        wrap_example(host, name, daemon.unit)
    units = " ".join(daemon.unit for daemon in daemons.values())
    host.start_unit(units)
    host.wait_for_first_builds()
    host.run_shell(host.copy_package(package_path))
    assert "tocsin.conf" not in host.run_shell(f"systemctl cat {units}").stdout
    host.wait_for_first_builds()
    wait_until(
        lambda: all(service["can_verify"] for service in host.query("status")["services"]),
        BUILD_TIMEOUT_SECONDS,
    )
    host.wait_until_serving()
    assert "differs" not in str(host.get_status()["warnings"])
    for service in host.query("service", "list"):
        assert (service["data_path"], service["mode"]) == ("kernel", "enforce")
        # Samba's example has no probe, and Tomcat's can exceed its 5 s of CPU time on a busy
        # machine. test_daemons.py replays the sessions of both.
        key = "started" if service["name"] in ("samba", "tomcat") else "passed"
        command = f"tocsin service test {service['name']} --json"
        output = host.run_shell(command, check=False, timeout=BUILD_TIMEOUT_SECONDS).stdout
        assert json.loads(output)[key], output
        daemon = daemons[service["name"]]
        assert daemon.client_output in host.run_shell(daemon.client_command).stdout


def test_stopped_unit_gets_its_gate(host, package_path):
    wrap_example(host, "redis", "redis-server")
    host.run_shell(host.copy_package(package_path))
    assert host.run_shell("systemctl is-active redis-server", check=False).stdout == "inactive\n"
    host.close_gates()
    host.start_unit("redis-server")
    assert host.run_shell("timeout 1 redis-cli PING", check=False).returncode == 124
    host.start_unit("tocsin")
    assert host.run_shell("redis-cli PING").stdout == "PONG\n"


def test_redis_keeps_its_data_and_its_filter(host, package_path):
    shutil.copy(TOY_DIRECTORY / "redis-parcel.so", host.root / "usr/lib/redis-parcel.so")
    host.run_shell("echo loadmodule /usr/lib/redis-parcel.so >>/etc/redis/redis.conf")
    wrap_example(host, "redis", "redis-server")
    host.start_unit("redis-server")
    host.wait_for_status(lambda status: status["serving"] and status["services"][0]["can_verify"])
    with host.enter_network():
        commands.exchange_messages(6379, [commands.TRIGGER])
    host.wait_for_filter_count()
    wait_until(lambda: host.run_shell("redis-cli SET depot Hull", check=False).stdout == "OK\n")

    host.run_shell(host.copy_package(package_path))
    run = host.describe_run("redis-server")
    assert host.run_shell("redis-cli GET depot").stdout == "Hull\n"
    with host.enter_network():
        commands.exchange_messages(6379, [commands.TRIGGER])
    wait_for_service(host, lambda service: service["guard"]["blocked_count"] == 1)
    wait_for_service(host, lambda service: service["covered_filter_count"] == 1)
    with host.enter_network():
        commands.exchange_messages(6379, [commands.TRIGGER])
    wait_for_service(host, lambda service: service["guard"]["blocked_count"] == 2)
    assert host.describe_run("redis-server") == run
    # The guard served remote clients, although the stock configuration does not.
    assert "binds only 127.0.0.1" in str(host.get_status()["warnings"])


@pytest.mark.parametrize(
    "script, reason",
    [
        ("mount -t tmpfs tmpfs /sys/kernel/btf", "BTF"),
        ("sed -i 's/^service_port = .*/backend = \"127.0.0.1:7001\"/' /etc/tocsin/*.toml", "7000"),
    ],
    ids=["kernel", "backend"],
)
def test_refused_upgrade_changes_nothing(host, package_path, script, reason):
    wrap_store(host)
    host.run_shell(script)
    expected_state = host.run_shell(STATE_SCRIPT).stdout
    result = host.run_shell(host.copy_package(package_path), check=False)
    assert result.returncode == 1 and reason in result.stderr, result
    assert host.run_shell(STATE_SCRIPT).stdout == expected_state
    host.wait_until_unloaded()
    assert "records=+parcel" in host.run_shell(
        f"{ON_CLIENT} bash -c 'exec 3<>/dev/tcp/{SERVER_ADDRESS}/7000; echo >&3; cat <&3'"
    ).stdout


def test_transparent_command_moves_to_the_kernel_path(host, package_path):
    host.run_shell(f"cp -r {EXAMPLE_DIRECTORY}/redis/tocsin-guard.service.d /etc/systemd/system/")
    command = ["/usr/bin/python3", "-m", "http.server", "{port}"]
    host.add_service(name="web", listen="0.0.0.0:7000", command=command, mode="observe")
    host.append_config('client_address = "transparent"\nworking_directory = "/srv"\n')
    host.append_config(f'allow = ["{CLIENT_ADDRESS}/32"]\n')
    host.start_unit("tocsin")
    host.run_shell(host.copy_package(package_path))
    host.wait_until_serving()
    assert host.get_service_status()["data_path"] == "kernel"
    host.run_shell(f"{ON_CLIENT} curl -sSf {SERVER_ADDRESS}:7000")
    assert host.run_shell("curl -m 1 127.0.0.1:7000", check=False).returncode == 28
    assert "17400" not in host.run_shell("ip rule").stdout


def test_host_without_services_or_enrolment_upgrades(host, package_path):
    host.run_shell("sed -i 's/^operator_key = .*/operator_key = \"\"/' /etc/tocsin/tocsin.toml")
    host.run_shell("mount -t tmpfs tmpfs /sys/kernel/btf")
    config = host.config_path.read_text()
    host.run_shell(host.copy_package(package_path))
    assert host.config_path.read_text() == config
    assert host.run_shell("systemctl is-active tocsin", check=False).stdout == "inactive\n"
    host.run_shell("dpkg --no-triggers --purge tocsin; test ! -e /etc/tocsin")


def test_wrapped_unit_restarts_between_unpacking_and_configuration(host, package_path):
    wrap_store(host)
    command = host.copy_package(package_path)
    host.run_shell(command.replace("--install", "--unpack"))
    host.run_shell("systemctl daemon-reload; systemctl stop store")
    assert host.run_shell("cat /var/lib/store/records").stdout == "+parcel"
    host.run_shell(command)
    assert_store_is_converted(host)


@pytest.mark.parametrize(
    "pattern", ["stop -- store", "stop -- tocsin", "daemon-reload", "start -- report"]
)
def test_interrupted_upgrade_is_repeated(host, package_path, pattern):
    wrap_store(host)
    # Only units have this directory in their PATH.
    host.write_file("/usr/local/bin/systemctl", SYSTEMCTL_SCRIPT.format(pattern=pattern))
    host.run_shell("chmod +x /usr/local/bin/systemctl")
    assert host.run_shell(host.copy_package(package_path), check=False).returncode == 1
    assert (host.root / "run/interrupted").exists()
    host.run_shell("dpkg --no-triggers --configure tocsin")
    assert_store_is_converted(host)


def test_boot_finishes_an_upgrade_that_was_only_unpacked(host, package_path):
    wrap_store(host)
    host.run_shell(host.copy_package(package_path).replace("--install", "--unpack"))
    host.run_shell("systemctl stop store; systemctl stop tocsin tocsin-guard")
    host.run_shell("rm -r /run/systemd/system.control; systemctl daemon-reload")
    host.run_shell("systemctl start --no-block tocsin")
    wait_until(lambda: not (host.root / "usr/lib/tocsin-conversion").exists())
    host.run_shell("dpkg --no-triggers --configure tocsin")
    assert_store_is_converted(host)


def test_upgrade_finishes_although_it_ends_its_ssh_session(host, package_path):
    daemon = DAEMONS["openssh"]
    host.run_shell(f"SECRET={SECRET}\n{daemon.setup_script}\nusermod --non-unique --uid 0 clerk")
    wrap_example(host, "openssh", "ssh")
    host.start_unit("ssh")
    host.wait_until_serving()
    command = f"'PATH=/usr/sbin:/usr/bin {host.copy_package(package_path)}'"
    result = host.run_shell(daemon.client_command.replace("echo Hull", command), check=False)
    assert result.returncode == 255, result
    wait_until(lambda: not (host.root / "usr/lib/tocsin-conversion").exists())
    assert "Hull" in host.run_shell(daemon.client_command).stdout
    assert host.get_service_status()["data_path"] == "kernel"
