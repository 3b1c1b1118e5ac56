"""What other users, a live service and its replicas can reach on their host."""

import errno
import os
import select
import signal
import socket
import struct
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


def add_exec_service(cluster):
    listen, backend = (f"127.0.0.1:{cluster.ports.reserve_ports()}" for _ in range(2))
    cluster.hosts[0].add_service(name="other", listen=listen, backend=backend)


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
@pytest.mark.parametrize("protocol", ["tcp", "udp"])
def test_other_user_cannot_bind_the_private_port(create_cluster, protocol):
    (host,) = cluster = create_cluster(1)
    add_canary_service(host, protocol)
    cluster.start()
    first = host.get_service_status()
    os.kill(first["pid"], signal.SIGKILL)

    def has_restarted(status):
        with pytest.raises(OSError, match=os.strerror(errno.EADDRINUSE)):
            bind_as_other_user(protocol, int(first["backend"].rpartition(":")[2]))
        return status["serving"] and status["services"][0]["pid"] != first["pid"]

    host.wait_for_status(has_restarted)


@requires_root
@pytest.mark.xfail(raises=AssertionError, reason="see Known issues in README.md")
def test_other_user_cannot_take_a_fixed_backend_port(create_cluster):
    (host,) = cluster = create_cluster(1)
    add_canary_service(host)
    cluster.start()
    listen_port, backend_port = (cluster.ports.reserve_ports() for _ in range(2))
    host.add_service(
        name="other", listen=f"127.0.0.1:{listen_port}", backend=f"127.0.0.1:{backend_port}"
    )
    host.run("config", "reload")
    error_number = 0
    try:
        bind_as_other_user("tcp", backend_port)
    except OSError as error:
        error_number = error.errno
    assert error_number == errno.EADDRINUSE


def test_replaced_and_added_files_of_the_agent_never_appear(create_cluster, tmp_path):
    (host,) = cluster = create_cluster(1)
    (tmp_path / "run").mkdir()
    host.log_path = tmp_path / "agent.log"  # host.directory then has only the agent's files.
    host.append_config(f'control_socket = "{tmp_path}/run/control.sock"\n')
    host.append_config(f'supervisor_socket_directory = "{tmp_path}/run/services"\n')
    add_canary_service(host)
    cluster.start()
    add_exec_service(cluster)
    subprocess.run(["sed", "-i", "", host.config_path], check=True)
    host.run("config", "reload")
    for path in [host.config_path, "run/control.sock", "run/services/other.sock"]:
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


@pytest.fixture
def stopped_service(create_cluster, tmp_path):
    """Yield a host, the path of its unused supervisor socket, and an unconnected socket."""
    (host,) = cluster = create_cluster(1)
    host.append_config(f'supervisor_socket_directory = "{tmp_path}/services"\n')
    add_exec_service(cluster)
    host.start()
    host.wait_for_status(bool)
    with socket.socket(socket.AF_UNIX) as channel:
        channel.settimeout(60)
        yield host, f"{tmp_path}/services/other.sock", channel


def start_impostor(channel, path):
    """Connect `channel` from a process with the supervisor's name, which ends with its input."""
    script = (
        "import socket, sys; open('/proc/self/comm', 'w').write('tocsin-supervisor')\n"
        f"socket.socket(fileno={channel.fileno()}).connect({path!r}); print(flush=True)\n"
        "sys.stdin.read()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    process = subprocess.Popen([sys.executable, "-c", script], pass_fds=[channel.fileno()], **pipes)
    process.stdout.readline()
    return process


def test_agent_refuses_a_zombie_as_supervisor(stopped_service):
    host, path, channel = stopped_service
    host.send_signal(signal.SIGSTOP)
    with start_impostor(channel, path) as impostor:
        impostor.stdin.close()
        os.waitid(os.P_PID, impostor.pid, os.WEXITED | os.WNOWAIT)
        host.send_signal(signal.SIGCONT)
        assert b"has ended" in channel.recv(4096)


def test_agent_answers_while_a_supervisor_message_is_incomplete(stopped_service):
    host, path, channel = stopped_service
    descriptor_count = 500
    with start_impostor(channel, path):
        channel.recv(65536)
        socket.send_fds(channel, [struct.pack(">II", 0, descriptor_count)], [0])
        with socket.socket(socket.AF_UNIX) as control:
            control.connect(f"{host.data_directory}/control.sock")
            control.sendall(b'\0\0\0\x14{"command":"status"}')
            while not select.select([control], [], [], 0.02)[0]:
                descriptor_count -= 1
                assert descriptor_count > 1
                socket.send_fds(channel, [b"+"], [0])


@pytest.mark.parametrize(
    "name, mode, open_mode, is_visible",
    [
        ("records.yaml", 0o600, "r", False),
        ("nodes.conf", 0o644, "r+", False),
        ("config.yaml", 0o600, "r", True),
        ("routes.yaml", 0o644, "r", True),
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
