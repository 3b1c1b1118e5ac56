"""Every process of an attached unit runs the proven code only with its checks."""

import os

import pytest

from harness.cluster import wait_until
from tests.system import freight
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.systemd_host import create_systemd_host
from tests.system.test_check_accuracy import compile_toy
from tests.system.test_redis_attached import PORT, UNIT, start_redis
from toys.redis_module import commands

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

MODULE = "/usr/lib/redis-parcel.so"
# A client in the unit's own cgroup is not screened, so only the execution filter can stop it.
LOCAL_CLIENT = f"echo $$ >/sys/fs/cgroup/system.slice/{UNIT}.service/cgroup.procs; exec redis-cli"


def send_label(host, text):
    return host.run_shell(f"{LOCAL_CLIENT} PARCEL.LABEL {text}", check=False).stdout


def wait_for_redis(host):
    wait_until(lambda: send_label(host, "A") == "65\n")
    return host.get_main_pid(UNIT)


def is_traced(host, process_id):
    return "TracerPid:\t0\n" not in host.run_shell(f"cat /proc/{process_id}/status").stdout


def kill_observer(host, process_id):
    script = f"""observer=$(awk '/TracerPid/ {{print $2}}' /proc/{process_id}/status)
    kill -KILL $observer
    while grep -qx "TracerPid:.$observer" /proc/{process_id}/status; do sleep 0.01; done"""
    host.run_shell(script)


def assert_check_ends_redis(host):
    process_id = wait_for_redis(host)
    hit_count = host.get_service_status()["execution_hit_count"]
    send_label(host, "B" * 100)
    wait_until(lambda: host.get_service_status()["execution_hit_count"] == hit_count + 1)
    assert wait_for_redis(host) != process_id


def test_filter_follows_restarts_updates_and_the_observer(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        start_redis(host)
        host.start_unit("tocsin")
        host.run("service", "adopt", UNIT, "--apply", "--mode", "enforce")
        host.wait_for_status(lambda status: status["services"][0]["can_verify"])
        assert not is_traced(host, host.get_main_pid(UNIT))
        with host.enter_network():
            commands.exchange_messages(PORT, [commands.TRIGGER])
        host.wait_for_filter_count()
        host.wait_until_serving()
        assert_check_ends_redis(host)

        host.run_shell(f"cp {MODULE} {MODULE}.new; mv {MODULE}.new {MODULE}")
        host.run_shell(f"systemctl restart {UNIT}")
        assert_check_ends_redis(host)

        process_id = wait_for_redis(host)
        host.run_shell("systemctl restart tocsin")
        host.wait_until_serving()
        assert wait_for_redis(host) == process_id

        kill_observer(host, process_id)
        assert wait_for_redis(host) == process_id
        assert_check_ends_redis(host)
        assert len(host.read_events("service_crashed")) == 1

        process_id = wait_for_redis(host)
        [filter_id] = {event["filter_id"] for event in host.read_events("filter_saved")}
        host.run("filter", "disable", filter_id)
        wait_until(lambda: not is_traced(host, process_id))
        host.run("filter", "enable", filter_id)
        wait_until(lambda: is_traced(host, process_id))

        config = host.config_path.read_text()
        host.config_path.write_text(config.replace('"enforce"', '"observe"'))
        host.run_shell("systemctl reload tocsin")
        wait_until(lambda: not is_traced(host, process_id))
        assert wait_for_redis(host) == process_id


def test_detachment_removes_the_checks_of_a_dead_observer(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        start_redis(host)
        host.start_unit("tocsin")
        host.run("service", "adopt", UNIT, "--apply", "--mode", "enforce")
        host.wait_for_status(lambda status: status["services"][0]["can_verify"])
        with host.enter_network():
            commands.exchange_messages(PORT, [commands.TRIGGER])
        wait_for_coverage(host)
        process_id = wait_for_redis(host)
        script = f"""awk '$2 ~ /x/ && $6 == "{MODULE}" {{sub("-", " "); print $1, $2}}' maps |
        (read start end; dd if=mem bs=4K skip=$((0x$start / 4096)) count=1 status=none | cksum)"""

        def hash_module_code():
            return host.run_shell(f"cd /proc/{process_id}; {script}").stdout

        patched_hash = hash_module_code()
        host.run_shell("systemctl stop tocsin")
        kill_observer(host, process_id)
        host.run("service", "adopt", UNIT, "--undo")
        assert wait_for_redis(host) == process_id
        assert hash_module_code() != patched_hash and not is_traced(host, process_id)


# As the unit's own ExecStartPre=, it is a client that no gate holds.
QUEUEING_SCRIPT = """test -e /run/queue || exit 0
exec 3<>/dev/tcp/127.0.0.1/7000; rm /run/queue; printf '%0104d\\n' 0 >&3"""
LABEL_UNIT = """[Unit]
StartLimitIntervalSec=0
[Service]
ExecStartPre=/bin/bash /opt/queue.sh
ExecStart=/opt/activated_host 7000 /opt/plugin.so
"""


def send_line(host, text):
    """The client is in the unit's cgroup."""
    script = f"""echo $$ >/sys/fs/cgroup/system.slice/label.service/cgroup.procs
    exec bash -c 'exec 3<>/dev/tcp/127.0.0.1/7000; echo {text} >&3; cat <&3'"""
    return host.run_shell(script, check=False).stdout


def test_filter_covers_late_loads_reexecutions_and_queued_input(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        compile_toy("activated_host.c", host.root / "opt", "")
        compile_toy("plugin.c", host.root / "opt", "-shared -fPIC")
        host.run_shell("mv /opt/plugin /opt/plugin.so")
        host.write_file("/opt/queue.sh", QUEUEING_SCRIPT)
        host.write_file("/etc/systemd/system/label.service", LABEL_UNIT)
        host.write_file("/etc/systemd/system/label.socket", "[Socket]\nListenStream=127.0.0.1:7000")
        host.start_unit("label.socket label.service")
        wait_until(lambda: send_line(host, "box") == "OK 3\n")
        host.add_service(name="label", unit="label")
        host.start_unit("tocsin")
        host.wait_for_status(lambda s: s["serving"] and s["services"][0]["can_verify"])
        send_line(host, "A" * 96)
        wait_for_coverage(host)

        def assert_one_hit(action):
            host.wait_until_serving()
            status = host.get_service_status()
            action()
            wait_for_service(
                host,
                lambda service: service["execution_hit_count"] > status["execution_hit_count"]
                and service["pid"] == host.get_main_pid("label") != status["pid"],
            )
            assert len(host.read_events("service_crashed")) == 1

        def attack_after(*lines, script=":"):
            for line in lines:
                send_line(host, line)
            host.run_shell(script)
            send_line(host, "B" * 104)

        update_script = "cp /opt/plugin.so /opt/new; mv /opt/new /opt/plugin.so"
        assert_one_hit(attack_after)  # The exploit itself loads the plug-in.
        assert_one_hit(lambda: attack_after("box", "exec"))
        assert_one_hit(lambda: attack_after("box", script=update_script))
        assert_one_hit(lambda: attack_after(script=update_script))
        assert_one_hit(lambda: host.run_shell("touch /run/queue; systemctl restart label.service"))
        assert send_line(host, "box") == "OK 3\n"


# It sends the trigger on an established connection, once the file of its argument exists.
TRIGGER_SCRIPT = """exec 3<>/dev/tcp/127.0.0.1/7000
printf '\\0\\0\\0\\1P' >&3; head -c 8 <&3 >/run/reply
until test -e $1; do sleep 0.1; done
cat /opt/trigger >&3; timeout 20 head -c 1 <&3
"""
FREIGHT_UNIT = """[Service]
User=www-data
KillMode=process
ExecStart=/usr/lib/tocsin/toys/freightd 7000 forking
"""


def test_worker_of_the_previous_run_gets_a_new_execution_filter(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        host.install_drill_package(package_path)
        host.write_file("/etc/systemd/system/freight.service", FREIGHT_UNIT)
        host.write_file("/opt/trigger.sh", TRIGGER_SCRIPT)
        (host.root / "opt/trigger").write_bytes(freight.TRIGGER)
        host.start_unit("freight tocsin")
        host.run("service", "adopt", "freight", "--apply", "--mode", "enforce")
        host.run_shell(
            """echo $$ >/sys/fs/cgroup/system.slice/freight.service/cgroup.procs
            setsid bash /opt/trigger.sh /run/resume >/run/client.log 2>&1 &"""
        )
        wait_until(lambda: "PONG" in host.run_shell("cat /run/reply", check=False).stdout)
        host.run_shell("systemctl restart freight")
        wait_for_service(host, lambda service: service["pid"] == host.get_main_pid("freight"))
        host.wait_until_serving()
        host.run_shell("bash /opt/trigger.sh /opt/trigger", check=False)
        wait_for_coverage(host)
        assert not host.read_events("execution_filter_hit")
        host.run_shell("touch /run/resume")
        wait_until(lambda: host.read_events("execution_filter_hit"))
        assert len(host.read_events("service_crashed")) == 1
