"""An opening keeps held clients within the limits of a socket unit with Accept=yes."""

from tests.system.test_adopt import host, pytestmark  # noqa: F401
from tests.system.test_unit_sockets import Client
from tests.system.test_unit_templates import INETD_SETTINGS, send_line, start_socket

# flake8: noqa: F811
CLIENT_COUNT = 30


def test_held_clients_exceed_no_limit_of_the_socket_unit(host):
    start_socket(host, INETD_SETTINGS)
    host.run_shell(
        """cd /etc/systemd/system
        printf '\\nMaxConnections=16\\nTriggerLimitBurst=20\\n' >>depot-label.socket
        systemctl daemon-reload; systemctl restart depot-label.socket"""
    )
    host.run("service", "adopt", "depot-label@", "--apply", "--mode", "enforce")
    assert send_line(host, "box") == "OK 3 Hull\n"
    host.close_gates()
    clients = [Client(host, request="box\n") for _ in range(CLIENT_COUNT)]
    host.start_unit("tocsin")
    for client in clients:
        with client.socket:
            assert client.read_reply() == "OK 3 Hull\n"
    assert host.run_shell("systemctl show -P Result depot-label.socket").stdout == "success\n"
