"""What a live service inherits from its agent, and which of the agent's files it can reach."""

import resource
import socket

from harness.cluster import BINARY_DIRECTORY

FIXTURE_COMMAND = [BINARY_DIRECTORY / "sandbox-fixtures/fixture_service", "single", "{port}"]


def add_fixture_service(host):
    host.add_service(name="fixture", protocol="tcp", listen=host.listen, command=FIXTURE_COMMAND)


def run_fixture_command(host, command):
    with socket.create_connection(("127.0.0.1", host.port), timeout=60) as connection:
        connection.sendall(command.encode())
        return connection.recv(4096).decode(errors="replace")


def test_service_cannot_reach_the_other_hosts_of_its_directory(create_cluster):
    host, sibling = cluster = create_cluster(2)
    add_fixture_service(host)
    (sibling.directory / "logs").mkdir()
    cluster.start()
    (control_socket,) = sibling.directory.rglob("*.sock")
    for command in [
        f"read {sibling.directory}/host.key",
        f"read {sibling.data_directory}/store.db",
        f"write {sibling.config_path}",
        f"connect {control_socket}",
    ]:
        assert run_fixture_command(host, command) == "failed", command
    assert run_fixture_command(host, f"write {sibling.directory}/logs/service.log") == "ok"


def test_service_gets_the_descriptor_limit_that_the_agent_started_with(create_cluster):
    (host,) = cluster = create_cluster(1)
    add_fixture_service(host)
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1000, hard_limit))
    try:
        cluster.start()
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))
    service_pid = host.get_service_status()["pid"]
    assert resource.prlimit(service_pid, resource.RLIMIT_NOFILE) == (1000, hard_limit)
