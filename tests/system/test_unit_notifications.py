"""A service that takes NOTIFY_SOCKET for a path can notify systemd under `tocsin exec`."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.systemd_host import create_systemd_host
from tests.system.test_unit_writes import REQUEST_SCRIPT, adopt_store

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

NOTIFYING_SOURCE = """
path = os.environ["NOTIFY_SOCKET"]
address = ctypes.create_string_buffer(bytes([socket.AF_UNIX, 0]) + path.encode(), 110)
sender = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
def send_notification(text):
    {statement}
listener = socket.create_server(("127.0.0.1", 7000))
send_notification(b"READY=1")
serve_clients(lambda record: send_notification(b"STATUS=" + record), listener)
"""
STATEMENTS_BY_NAME = {
    "sendto": "sender.sendto(text, path)",
    "connect": "sender.connect(path); sender.send(text)",
    "sendmsg": "sender.sendmsg([text], [], 0, path)",
    "second_sendmsg": "[sender.sendmsg([part], [], 0, path) for part in (b'ERRNO=0', text)]",
    "padded": "ctypes.CDLL(None).sendto(sender.fileno(), text, len(text), 0, address, 110)",
}


@pytest.mark.parametrize("name", STATEMENTS_BY_NAME)
def test_service_may_take_the_notification_address_for_a_path(package_path, tmp_path, name):
    with create_systemd_host(package_path, tmp_path) as host:
        host.write_file("/opt/request.sh", REQUEST_SCRIPT)
        source = NOTIFYING_SOURCE.format(statement=STATEMENTS_BY_NAME[name])
        adopt_store(host, source, "Type=notify")
        wait_until(lambda: "parcel" in host.run_shell("systemctl show -P StatusText store").stdout)
