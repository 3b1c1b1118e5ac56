"""What other users, a live service and its replicas can reach on their host."""

import errno
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import BINARY_DIRECTORY, wait_until

CANARY_COMMAND = ["/usr/bin/python3", Path(__file__).with_name("canary_service.py")]
OTHER_USER_ID = 54321
SECRET = "dummy0record"
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="it changes users or mounts")


def add_canary_service(host, protocol="tcp", arguments=(), **settings):
    command = [*CANARY_COMMAND, protocol, "{port}", *arguments]
    settings.update(name="canary", protocol=protocol, listen=host.listen, working_directory="/")
    host.add_service(command=command, **settings)


def run_operation(host, operation):
    with socket.create_connection(("127.0.0.1", host.port), timeout=60) as connection:
        connection.sendall(operation.encode())
        return connection.recv(4096).decode(errors="replace")


def bind_as_other_user(protocol, port):
    os.seteuid(OTHER_USER_ID)
    try:
        other = socket.socket(type=socket.SOCK_STREAM if protocol == "tcp" else socket.SOCK_DGRAM)
    finally:
        os.seteuid(0)
    with other:
        for option in (socket.SO_REUSEADDR, socket.SO_REUSEPORT):
            other.setsockopt(socket.SOL_SOCKET, option, 1)
        other.bind(("127.0.0.1", port))


@requires_root
@pytest.mark.parametrize("protocol, is_fixed", [("tcp", False), ("udp", False), ("tcp", True)])
def test_other_user_cannot_bind_the_private_port(create_cluster, protocol, is_fixed):
    (host,) = cluster = create_cluster(1)
    settings = {"backend": f"127.0.0.1:{cluster.ports.reserve_ports()}"} if is_fixed else {}
    add_canary_service(host, protocol, **settings)
    cluster.start()
    first = host.get_service_status()
    os.kill(first["pid"], signal.SIGKILL)

    def has_restarted(status):
        with pytest.raises(OSError, match=os.strerror(errno.EADDRINUSE)):
            bind_as_other_user(protocol, int(first["backend"].rpartition(":")[2]))
        return status["serving"] and status["services"][0]["pid"] != first["pid"]

    host.wait_for_status(has_restarted)


def test_replaced_and_added_files_of_the_agent_never_appear(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1)
    (tmp_path / "run").mkdir()
    host.log_path = tmp_path / "agent.log"  # host.directory then has only the agent's files.
    host.append_config(f'control_socket = "{tmp_path}/run/control.sock"\n')
    add_canary_service(host)
    cluster.start()
    subprocess.run(["sed", "-i", "", host.config_path], check=True)
    host.run("config", "reload")
    for path in [host.config_path, "run/control.sock"]:
        assert (tmp_path / path).exists()
        assert run_operation(host, f"stat {tmp_path / path}") == "failed", path


def test_service_cannot_replace_a_symlink_to_the_data_directory(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1)
    host.data_directory.rename(tmp_path / "data")
    (tmp_path / "link").symlink_to("data")
    host.data_directory.symlink_to(tmp_path / "link")
    add_canary_service(host)
    cluster.start()
    for path in [host.data_directory, tmp_path / "link"]:
        assert run_operation(host, f"unlink {path}") == "failed", path


def test_service_can_write_to_the_empty_volume_of_the_data_directory(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1)
    volume = tmp_path / "volume"
    volume.mkdir()
    host.data_directory.rename(volume / "agent")
    host.data_directory.symlink_to(volume / "agent")
    add_canary_service(host)
    cluster.start()
    assert run_operation(host, f"mkdir {volume}/records") == "ok None"
    assert (volume / "records").is_dir()
    assert run_operation(host, f"stat {volume}/agent/store.db") == "failed"


@requires_root
def test_service_cannot_read_the_key_through_a_bind_mount(create_cluster, tmp_path):
    (host,) = create_cluster(1)
    add_canary_service(host)
    alias = tmp_path / "other mount"
    alias.mkdir()
    script = 'mount --bind "$1" "$2" && exec setpriv --pdeathsig=KILL "$0" agent -c "$3"'
    arguments = [BINARY_DIRECTORY / "tocsin", host.directory, alias, host.config_path]
    host.process = subprocess.Popen(["unshare", "--mount", "sh", "-c", script, *arguments])
    host.wait_until_serving()
    for operation in ["read {}/host.key", "read {}/data/store.db", "status {}/data/control.sock"]:
        assert run_operation(host, operation.format(alias)) == "failed", operation


@requires_root
def test_guard_disconnects_a_peer_in_a_nested_pid_namespace(tmp_path):
    path = tmp_path / "guard.sock"
    script = (
        "import socket, sys; peer = socket.socket(socket.AF_UNIX); peer.settimeout(20)\n"
        "while peer.connect_ex(sys.argv[1]): pass\n"
        "assert peer.recv(1) == b''"
    )
    with subprocess.Popen([BINARY_DIRECTORY / "tocsin-guard", "--socket", path]) as guard:
        try:
            wait_until(path.exists)
            command = ["unshare", "--pid", "--kill-child", sys.executable, "-c", script, path]
            subprocess.run(command, check=True, timeout=60)
        finally:
            guard.kill()


@pytest.mark.parametrize(
    "name, mode, open_mode, is_visible",
    [
        ("records.yaml", 0o600, "r", False),
        ("nodes.conf", 0o644, "r+", False),
        ("config.yaml", 0o600, "r", True),
        ("records.yaml", 0o644, "r", False),
        ("records.json", 0o644, "r", False),
        ("settings.json", 0o644, "r", True),
    ],
)
def test_replica_gets_no_data_argument(create_cluster, tmp_path, name, mode, open_mode, is_visible):
    (host,) = cluster = create_cluster(1)
    path = tmp_path / name
    path.write_text(SECRET)
    path.chmod(mode)
    replica = {"probe_request": f"read {path}"}
    environment = [f"OPEN_MODE={open_mode}"]
    add_canary_service(host, arguments=[path], environment=environment, replica=replica)
    cluster.start()
    assert (SECRET in host.query("service", "test", "canary")["reply"]) == is_visible


def test_replica_gets_no_public_data_argument(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1)
    path = tmp_path / "records.yaml"
    path.write_text(SECRET)
    add_canary_service(host, arguments=[path], replica={"probe_request": f"read {path}"})
    cluster.start()
    assert SECRET not in host.query("service", "test", "canary")["reply"]
