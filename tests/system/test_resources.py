"""Hosts that are short of memory or CPU time."""

import contextlib
import os
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from harness.cluster import TOY_DIRECTORY, list_descendant_pids, wait_until
from tests.resources.memory_group import MemoryGroup
from tests.system.test_host_faults import start_with_wrapper, wait_for_warning
from tests.system.test_screening import ATTACKER, send_request

CACHE_MEBIBYTES = 96
AMPLE_MEBIBYTES = 8192
OVERFLOW = b"B" * 120


@pytest.fixture
def memory():
    try:
        group = MemoryGroup()
    except OSError as error:
        pytest.skip(str(error))
    with contextlib.closing(group):
        yield group


def add_service(host, cache_mebibytes=0, hash_mebibytes=0, hash_milliseconds=0, **settings):
    costs = map(str, (cache_mebibytes, hash_mebibytes, hash_milliseconds))
    command = [str(TOY_DIRECTORY / "costlyd"), "{port}", *costs]
    host.add_service(**{"name": "toy", "listen": host.listen, "command": command} | settings)


def wait_until_ready(host):
    host.wait_for_status(
        lambda status: status["serving"] and all(item["can_verify"] for item in status["services"])
    )


def start_hosts(create_cluster, wrapper, cache_mebibytes=0, **costs):
    """Return a host that runs under `wrapper`, and an unrestricted one."""
    host, origin = cluster = create_cluster(2)
    for member in cluster:
        add_service(member, cache_mebibytes, **costs)
    start_with_wrapper(host, *wrapper)
    origin.start()
    for member in cluster:
        wait_until_ready(member)
    return host, origin


def list_helper_pids(host, program_name):
    """Return the processes of each helper with that name, replicas included."""
    pid = host.process.pid
    helper_pids = []
    for child_pid in map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{child_pid}/comm").read_text().strip() == program_name:
                helper_pids += list_descendant_pids(child_pid)
    return helper_pids


def list_nice_values(pids):
    values = set()
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            values.add(os.getpriority(os.PRIO_PROCESS, pid))
    return values


def test_whole_job_works_in_twice_the_memory_of_a_replica(create_cluster, memory):
    memory.set_limit(3 * CACHE_MEBIBYTES)  # For the live service, Tocsin and all replicas.
    host, origin = start_hosts(create_cluster, memory.get_wrapper(), CACHE_MEBIBYTES)
    status = send_request(host, b"STATUS")
    send_request(origin, b"COPY " + OVERFLOW)
    host.wait_for_filter_count(1)
    for length in range(130, 133):
        assert send_request(host, b"COPY " + b"C" * length, ATTACKER) == b""
        assert send_request(host, b"COPY label") == b"OK\n"
    assert send_request(host, b"STATUS") == status
    assert host.read_events("input_blocked")
    assert memory.get_oom_kill_count() == 0


def test_services_share_one_budget(create_cluster, memory):
    service_count = 3
    memory.set_limit((service_count + 2) * CACHE_MEBIBYTES)
    host, origin = cluster = create_cluster(2)
    for index in range(service_count):
        for member in cluster:
            listen = f"127.0.0.1:{cluster.ports.reserve_ports()}"
            add_service(member, CACHE_MEBIBYTES, name=f"toy-{index}", listen=listen)
    start_with_wrapper(host, *memory.get_wrapper())
    origin.start()
    for member in cluster:
        wait_until_ready(member)
    for service in origin.get_status()["services"]:
        origin.port = int(service["listen"].partition(":")[2])
        send_request(origin, b"COPY " + OVERFLOW)
    host.wait_for_filter_count(service_count)
    assert not host.read_events("service_stopped")


def test_replicas_die_before_a_service_that_grows(create_cluster, memory):
    host, _ = start_hosts(
        create_cluster, memory.get_wrapper(), cache_mebibytes=CACHE_MEBIBYTES, hash_mebibytes=128
    )
    status = send_request(host, b"STATUS")
    wait_until(lambda: memory.get_anonymous_mebibytes() > 3 * CACHE_MEBIBYTES)
    memory.set_limit(memory.get_anonymous_mebibytes() + 32)
    assert send_request(host, b"HASH label") == b"OK\n"
    assert send_request(host, b"STATUS") == status


def test_guard_gives_up_the_history_of_idle_connections(create_cluster, memory):
    sink = """import socket, sys
listener, connections = socket.create_server(("127.0.0.1", int(sys.argv[1]))), []
while True:
    connections.append(listener.accept()[0])
    if connections[-1].makefile("rb").readline():
        connections[-1].send(b"OK")
"""
    (host,) = create_cluster(1)
    add_service(host, command=["/usr/bin/python3", "-c", sink, "{port}"])
    start_with_wrapper(host, *memory.get_wrapper())
    wait_until_ready(host)

    def get_log_mebibytes():
        return host.get_service_status()["guard"]["session_log_bytes"] >> 20

    with contextlib.ExitStack() as stack:
        for _ in range(250):
            client = stack.enter_context(socket.create_connection(("127.0.0.1", host.port), 60))
            client.sendall(b"x" * 300_000 + b"\n")
            assert client.recv(2) == b"OK"
        assert get_log_mebibytes() > 64
        memory.set_limit(memory.get_anonymous_mebibytes() + 128)
        wait_until(lambda: get_log_mebibytes() < 32)
    assert not host.read_events("service_stopped")


def test_check_is_repeated_when_memory_returns(create_cluster, memory):
    host, origin = start_hosts(create_cluster, memory.get_wrapper(), hash_mebibytes=96)
    memory.set_limit(memory.get_anonymous_mebibytes() + 40)
    send_request(origin, b"HASH " + OVERFLOW)
    # After these attempts, only the end of the shortage gives another one within a minute.
    wait_until(lambda: host.get_service_status()["inconclusive_check_count"] >= 4)
    host.wait_for_status(lambda status: "available_mebibytes=" in status["resources"]["shortage"])
    wait_for_warning(host, "has no verdict yet")
    memory.set_limit(AMPLE_MEBIBYTES)
    wait_until(lambda: host.get_status()["filter_count"] == 1, timeout=30)
    host.wait_for_status(lambda status: not status["warnings"])
    assert not host.read_events("service_stopped")


def test_status_warns_while_no_replica_fits(create_cluster, memory):
    memory.set_limit(3 * CACHE_MEBIBYTES)
    host, origin = start_hosts(create_cluster, memory.get_wrapper(), CACHE_MEBIBYTES)
    host.wait_for_status(lambda status: status["resources"]["replica_count"] <= 1)
    ballast = "import sys; data = b'x' * (int(sys.argv[1]) << 20); sys.stdin.read()"
    command = [*memory.get_wrapper(), "python3", "-c", ballast, str(CACHE_MEBIBYTES + 32)]
    with subprocess.Popen(command, stdin=subprocess.PIPE):
        wait_for_warning(host, "too little memory for a replica")
        send_request(origin, b"COPY " + OVERFLOW)
        origin.wait_for_filter_count(1)
        assert not host.get_service_status()["can_verify"]
    wait_until(lambda: host.get_status()["filter_count"] == 1, timeout=30)
    host.wait_for_status(lambda status: not status["warnings"])
    assert not host.read_events("service_stopped")


def test_retry_finishes_beside_busy_processes(create_cluster):
    wrapper = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    host, origin = start_hosts(create_cluster, wrapper, hash_milliseconds=50)
    busy_command = [*wrapper, "setpriv", "--pdeathsig=KILL", "sh", "-c", "while :; do :; done"]
    with contextlib.ExitStack() as stack:
        for _ in range(2):
            stack.callback(stack.enter_context(subprocess.Popen(busy_command)).kill)
        nice_values = set()
        send_request(origin, b"HASH " + OVERFLOW)

        def has_proof():
            nice_values.update(list_nice_values(list_helper_pids(host, "tocsin-worker")))
            return host.read_events("alert_verified")

        wait_until(has_proof)
    # A replica at nice 19 would get under 1% of the core.
    assert max(nice_values) <= os.getpriority(os.PRIO_PROCESS, 0) + 5


def test_agent_raises_its_own_scheduling_groups_only_during_a_check(create_cluster, tmp_path):
    weight_path = tmp_path / "cpu.weight"
    weight_path.write_text("1000\n")  # As a killed agent can leave it.
    wrapper = ["env", f"TOCSIN_CPU_WEIGHT_FILE={weight_path}", "setsid"]
    host, origin = start_hosts(create_cluster, wrapper)
    if not host.get_status()["resources"]["can_raise_priority"]:
        pytest.skip("the agent cannot raise its priority")
    autogroup_path = Path(f"/proc/{host.process.pid}/autogroup")

    def has_weight(weight, nice_value):
        return weight_path.read_text() == f"{weight}\n" and (
            not autogroup_path.exists() or autogroup_path.read_text().endswith(f" {nice_value}\n")
        )

    wait_until(lambda: has_weight(100, 0))
    weight_time = weight_path.stat().st_mtime_ns
    # The check of a stopped worker lasts until the quota has been used up.
    worker_pid = list_helper_pids(host, "tocsin-worker")[0]
    os.kill(worker_pid, signal.SIGSTOP)
    send_request(origin, b"COPY " + OVERFLOW)
    wait_until(lambda: weight_path.stat().st_mtime_ns != weight_time)
    wait_until(lambda: has_weight(100, 0) and list_nice_values([worker_pid]) == {0})
    os.kill(worker_pid, signal.SIGCONT)
    host.wait_for_filter_count(1)


def test_service_runs_below_the_lease_and_beside_its_first_screener(create_cluster):
    host, _ = start_hosts(create_cluster, [])
    if not host.get_status()["resources"]["can_raise_priority"]:
        pytest.skip("the agent cannot raise its priority")
    wait_until(lambda: list_nice_values([host.process.pid]) == {-15})
    service_pid = host.get_service_status()["pid"]
    assert list_nice_values([service_pid]) == {0}
    assert Path(f"/proc/{service_pid}/oom_score_adj").read_text() == (
        Path("/proc/self/oom_score_adj").read_text()
    )

    def list_replica_pids():
        pids = list_helper_pids(host, "tocsin-screener")
        return [pid for pid in pids if Path(f"/proc/{pid}/comm").read_text() == "costlyd\n"]

    assert list_nice_values(wait_until(list_replica_pids)) == {0}


def test_priorities_return_to_normal_after_a_filter(create_cluster):
    host, origin = start_hosts(create_cluster, [])
    send_request(origin, b"COPY " + OVERFLOW)
    host.wait_for_filter_count(1)
    pids = list_helper_pids(host, "tocsin-guard") + list_helper_pids(host, "tocsin-supervis")
    assert host.get_service_status()["pid"] in pids
    wait_until(lambda: list_nice_values(pids) == {os.getpriority(os.PRIO_PROCESS, 0)})


def test_replica_that_its_probe_ends_is_measured_whole(create_cluster):
    source = (
        f"import socket, sys; cache = b'x' * ({CACHE_MEBIBYTES} << 20);"
        "socket.create_server(('127.0.0.1', int(sys.argv[1]))).accept()"
    )
    (host,) = cluster = create_cluster(1)
    command = ["/usr/bin/python3", "-I", "-S", "-c", source, "{port}"]
    host.add_service(name="toy", listen=host.listen, command=command)
    cluster.start()
    wait_until_ready(host)
    resources = host.get_status()["resources"]
    assert resources["reserved_bytes"] >= resources["replica_count"] * (CACHE_MEBIBYTES << 20)


def test_each_of_many_small_services_has_one_replica_and_gets_its_filter(create_cluster):
    service_count = 5
    (host,) = cluster = create_cluster(1)
    ports = [cluster.ports.reserve_ports() for _ in range(service_count)]
    for port in ports:
        add_service(host, name=f"toy-{port}", listen=f"127.0.0.1:{port}")
    cluster.start()
    wait_until_ready(host)
    host.wait_for_status(lambda status: status["resources"]["replica_count"] == service_count)
    wait_until(lambda: not list_helper_pids(host, "tocsin-screener"))

    host.port = ports[-1]
    send_request(host, b"COPY " + OVERFLOW)
    host.wait_for_filter_count(1)
    assert wait_until(lambda: send_request(host, b"COPY label"))
