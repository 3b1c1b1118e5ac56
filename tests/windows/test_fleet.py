"""Windows hosts take part in the lease, enrolment, policy, `fleet test` and the console."""

import contextlib
import json
import signal
import socket
import subprocess

from harness.cluster import TIMEOUT_SECONDS, wait_until
from tests.system.joined_fleet import JoinedFleet, sign_policy
from tests.system.test_console import send_request
from tests.system.test_fleet_test import run_fleet_test
from tests.system.test_policy import get_settings, wait_for_policy
from tests.windows.test_main_job import SERVICE, make_trigger, start_services
from tests.windows.wine import WINDOWS_DIRECTORY, WineHost, convert_arguments, exchange


def wait_for_gate(host, expected_gate):
    host.wait_for_status(lambda status: status["services"][0]["gate"] == expected_gate)


def test_cut_off_host_holds_input_and_screens_it_under_a_policy(cluster):
    host, windows_peer = start_services(cluster, hold_timeout="10m")
    linux_peer = cluster.hosts[2]
    windows_peer.stop()
    linux_peer.stop(signal.SIGTERM)
    wait_for_gate(host, "holding")
    with socket.create_connection(("127.0.0.1", host.port), TIMEOUT_SECONDS) as connection:
        connection.sendall(b"#\n")
        host.wait_for_status(lambda status: status["services"][0]["guard"]["held_count"] == 1)
        cluster.start([linux_peer])
        assert connection.recv(16) == b"1\n"

    text = """version = 1
        rule = [{ gate_policy = "screen" }, { service = "absent", unit = "tocsin-absent.service" }]
    """
    host.run("policy", "apply", sign_policy(cluster.directory / "operator.key", text))
    for member in (host, linux_peer):
        wait_for_policy(member, 1, "in force")
    assert get_settings(host) == ("enforce", "screen", [])
    host.wait_for_status(lambda status: "no systemd units" in json.dumps(status["policy"]))
    linux_peer.stop(signal.SIGTERM)
    wait_for_gate(host, "screening")
    assert exchange(host, make_trigger("R", 0)) == b""
    assert exchange(host, b"#\n") == b"2\n"
    host.wait_for_filter_count()


def test_slow_service_gets_every_held_datagram(cluster):
    host, _, linux_peer = cluster.hosts
    command = [SERVICE, "{port}", "udp"]
    host.add_service(
        name="fixture", listen=host.listen, protocol="udp", command=command, hold_timeout="10m"
    )
    host.start()
    wait_for_gate(host, "holding")
    host.wait_for_status(lambda status: status["services"][0]["running"])
    client_count, datagram_count = 40, 25
    with contextlib.ExitStack() as stack:
        clients = []
        while len(clients) < client_count:
            client = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
            client.settimeout(TIMEOUT_SECONDS)
            clients.append(client)
            for _ in range(datagram_count):
                client.sendto(b"W2" + b" " * 900 + b"\n", ("127.0.0.1", host.port))
            wait_until(lambda: host.get_service_status()["guard"]["held_count"] == len(clients))
        linux_peer.start()
        for client in clients:
            assert [client.recv(16) for _ in range(datagram_count)] == [b"0\n"] * datagram_count
    assert exchange(host, b"#\n", "udp") == b"%d\n" % (client_count * datagram_count + 1)


def test_fleet_test_and_console_run_on_a_windows_host(cluster):
    origin, _ = start_services(cluster)
    for host in (origin, cluster.hosts[2]):
        assert run_fleet_test(host)["protected_count"] == 3
    exchange(origin, make_trigger("R", 0))
    port = cluster.ports.reserve_ports()
    origin.run("console", "--listen", f"127.0.0.1:{port}", "--interval", "1s", in_background=True)

    def list_categories():
        with contextlib.suppress(ConnectionRefusedError):
            status_code, body = send_request(port, "/api/hosts")
            rows = json.loads(body)["rows"] if status_code == 200 else []
            return {row["host"]: row["category"] for row in rows}

    expected_categories = {"host-0": "reached", "host-1": "protected", "host-2": "unaffected"}
    wait_until(lambda: list_categories() == expected_categories)
    assert send_request(port, "/")[0] == 200


def test_host_joins_with_the_policy_in_force(tmp_path, request):
    fleet = JoinedFleet(tmp_path / "flotte à 東")
    request.addfinalizer(fleet.close)
    fleet.issuer.run("policy", "apply", sign_policy(fleet.key_path, "version = 3"))
    host = fleet.hosts[-1] = WineHost(fleet.create_host())
    options = ["--directory", host.directory, "--port", host.peer_port, "--name", "windows"]
    command = [WINDOWS_DIRECTORY / "wine/run-wine.sh", "host", "tocsin.exe", "join", "--no-start"]
    command += convert_arguments([fleet.create_token()["token"], *options])
    subprocess.run(command, check=True)
    fleet.start_host(host)
    fleet.wait_for_names(["first", "windows"])
    wait_for_policy(host, 3, "in force")
    fleet.issuer.run("policy", "apply", sign_policy(fleet.key_path, "version = 4"))
    wait_for_policy(host, 4, "in force")
