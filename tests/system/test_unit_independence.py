"""No failure of Tocsin affects an observed unit, and none opens the gate of an enforced one."""

import itertools
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import wait_until
from tests.system.test_adopt import adopt_store, host, pytestmark, send_request  # noqa: F401

# flake8: noqa: F811
# It echoes, and logs what it has received.
ECHO_SOURCE = """
import socket, threading
def echo_stream(client):
    while data := client.recv(1 << 16):
        client.sendall(data)
        if data == b"ping":
            return client.close()
        log.write(data[:8])
def log_datagrams(server):
    while True:
        log.write(server.recv(64))
log = open("/var/lib/store/input", "ab", buffering=0)
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 7000))
threading.Thread(target=log_datagrams, args=[server]).start()
listener = socket.create_server(("127.0.0.1", 7000))
while True:
    threading.Thread(target=echo_stream, args=[listener.accept()[0]]).start()
"""
SETTINGS = "StateDirectory=store\nRestart=on-failure\n[Unit]\nStartLimitIntervalSec=0"
UNITS = "tocsin tocsin-guard tocsin-loader"
FAILURES = {
    "crash": f"systemctl mask --runtime {UNITS}; systemctl kill --signal=KILL {UNITS}",
    "pause": f"systemctl kill --signal=STOP {UNITS}",
    "configuration": f"""echo 'unknown_key = 1' >>/etc/tocsin/tocsin.toml
        if systemctl restart {UNITS}; then false; fi""",
    "full-disk": f"""for path in /var/lib/tocsin /var/lib/tocsin-loader /run/tocsin-loader/services
        do mkdir -p $path; cp -a $path /run/copy; mount -t tmpfs -o size=2m tmpfs $path
        cp -a /run/copy/. $path; rm -r /run/copy; cp /dev/zero $path/filler || true; done
        systemctl restart {UNITS} || true""",
    "upgrade": "dpkg --no-triggers --install /run/tocsin.deb",
    "removal": "dpkg --no-triggers --purge tocsin",
}
# Each command ends once a new loader has attached the service.
LOADER_RESTARTS = [
    f"""rm /run/tocsin-loader/gated-units/*; systemctl {command}
    until test -e /run/tocsin-loader/gated-units/store.service; do sleep 0.05; done"""
    for command in ("kill --signal=KILL tocsin-loader", "restart tocsin-loader tocsin-guard")
]
MAX_DATAGRAM_COUNT = 5000  # They fit in the queue's socket while nothing reads it.


def adopt_echo_server(host, mode):
    adopt_store(host, "--mode", mode, settings=SETTINGS, source=ECHO_SOURCE)


def open_connection(host):
    with host.enter_network():
        return socket.create_connection(("127.0.0.1", 7000), 60)


def assert_echoes(connection):
    message = bytes(1 << 14)
    connection.sendall(message)
    with connection.makefile("rb") as reader:
        assert reader.read(len(message)) == message


def run_under_load(host, commands, send_input):
    """Call send_input repeatedly while the shell commands run."""
    is_done = threading.Event()

    def repeat_input():
        while not is_done.wait(0.002):
            send_input()

    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(repeat_input)
        try:
            for command in commands:
                host.run_shell(command)
        finally:
            is_done.set()
        load.result()


@pytest.mark.parametrize("failure", FAILURES)
def test_observed_unit_outlives_a_failure_of_tocsin(host, package_path, failure):
    adopt_echo_server(host, "observe")
    host.copy_package(package_path)
    run = host.describe_run("store")
    with open_connection(host) as old_connection:

        def use_old_and_new_connections():
            assert_echoes(old_connection)
            with open_connection(host) as connection:
                assert_echoes(connection)

        run_under_load(host, [FAILURES[failure]], use_old_and_new_connections)
        for _ in range(200):  # More than the rings hold.
            use_old_and_new_connections()
    assert host.describe_run("store") == run

    for command in ("restart", "kill --signal=SEGV"):
        process_id = host.get_main_pid("store")
        host.run_shell(f"systemctl {command} store")
        wait_until(lambda: host.get_main_pid("store") not in (0, process_id))
        wait_until(lambda: send_request(host, "ping"))
    assert "tocsin" not in host.run_shell("systemctl show store").stdout


@pytest.mark.parametrize(
    "commands",
    [
        ["systemctl daemon-reload"] * 80 + ["systemctl daemon-reexec"] * 20,
        ["systemctl restart store", "sleep 0.5; systemctl kill --signal=SEGV store || true"] * 4,
        [f"systemctl stop {UNITS}", "nft flush ruleset", "systemctl restart store; sleep 1"],
    ],
    ids=["reloads-of-systemd", "restarts", "no-process"],
)
def test_closed_gate_passes_nothing(host, commands):
    adopt_echo_server(host, "enforce")
    with open_connection(host) as connection:
        host.close_gates()
        connection.sendall(b"stream")

        def send_input():
            with host.enter_network(), socket.socket(type=socket.SOCK_DGRAM) as client:
                client.sendto(b"datagram", ("127.0.0.1", 7000))
            with host.enter_network(), socket.socket() as client:
                client.setblocking(False)
                client.connect_ex(("127.0.0.1", 7000))
                with pytest.raises(OSError):  # It is held, or refused during a restart.
                    client.send(b"stream")

        run_under_load(host, commands, send_input)
        assert host.run_shell("cat /var/lib/store/input").stdout == ""
    host.start_unit("tocsin")
    wait_until(lambda: send_request(host, "ping"))


def test_held_datagrams_outlast_the_loader_and_the_guard(host):
    adopt_echo_server(host, "enforce")
    host.run_shell("""sed -i '/^mode = /a hold_timeout = "10m"' /etc/tocsin/tocsin.toml""")
    host.run("config", "reload")
    host.close_gates()
    numbers = itertools.count()
    with host.enter_network(), socket.socket(type=socket.SOCK_DGRAM) as client:

        def send_datagram():
            if (number := next(numbers)) < MAX_DATAGRAM_COUNT:
                client.sendto(b"%d " % number, ("127.0.0.1", 7000))

        send_datagram()
        run_under_load(host, LOADER_RESTARTS, send_datagram)
    host.start_unit("tocsin")
    expected = list(map(str, range(min(next(numbers), MAX_DATAGRAM_COUNT))))
    input_path = host.root / "var/lib/store/input"
    wait_until(lambda: expected[-1] in input_path.read_text().split(), 120)
    assert input_path.read_text().split() == expected

    host.run_shell("systemctl stop tocsin-loader")
    wait_until(lambda: "tocsin" not in host.run_shell("nft list tables").stdout)


def test_tocsin_needs_no_locked_memory(host):
    for unit in UNITS.split():
        host.write_file(f"/etc/systemd/system/{unit}.service.d/a.conf", "[Service]\nLimitMEMLOCK=0")
    text = "[Service]\nCapabilityBoundingSet=~CAP_IPC_LOCK CAP_SYS_RESOURCE"
    host.write_file("/etc/systemd/system/tocsin-loader.service.d/b.conf", text)
    host.run_shell(f"systemctl daemon-reload; systemctl restart {UNITS}")
    adopt_echo_server(host, "enforce")
    assert send_request(host, "ping") == "ping"
    wait_until(lambda: host.get_service_status()["guard"]["input_bytes"] > 0)


def test_status_follows_the_kernel(host):
    """The agent runs in a cgroup namespace, as every test host's does."""
    adopt_echo_server(host, "enforce")
    cgroup_path = host.root / "sys/fs/cgroup/system.slice/store.service"
    host.run_shell("systemctl stop store")
    wait_until(lambda: not cgroup_path.exists())
    host.wait_for_status(lambda status: not status["serving"])
    host.start_unit("store")
    host.wait_until_serving()
    input_bytes = host.get_service_status()["guard"]["input_bytes"]
    assert send_request(host, "ping") == "ping"
    wait_until(lambda: host.get_service_status()["guard"]["input_bytes"] > input_bytes)


def test_paused_observer_is_a_warning_and_ends_with_the_undo(host):
    adopt_echo_server(host, "enforce")
    observer_id = host.run_shell("pgrep --oldest tocsin-observer").stdout
    for signal_name in ("STOP", "CONT"):
        host.run_shell(f"kill -{signal_name} {observer_id}")
        is_paused = signal_name == "STOP"
        host.wait_for_status(lambda status: ("not respond" in str(status["warnings"])) == is_paused)
        assert send_request(host, "ping") == "ping"
    host.run_shell(f"kill -STOP {observer_id}")
    host.run("service", "adopt", "store", "--undo")
    host.wait_until_unloaded()
