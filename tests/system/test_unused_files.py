"""A file makes an alert unverifiable only if the service reads it and its replica cannot."""

import contextlib
import json
import os
import sqlite3

import pytest

from tests.system.alerts import SCRIPT_INJECTION
from tests.system.effect_toys import start_hosts
from tests.system.test_effects import verify_alert

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the kernel path needs root")

SERVER_SOURCE = """
import os, socket, sys
open_database = lambda: open(os.path.dirname(__file__) + "/orders.db", "r+b")
{start}
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    with listener.accept()[0] as client:
        if client.recv(64) == b"COUNT":
            open_database().close()
"""


def start_server(tmp_path, data_path, start=""):
    (directory := tmp_path / "application").mkdir()
    (directory / "server.py").write_text(SERVER_SOURCE.format(start=start))
    with contextlib.closing(sqlite3.connect(directory / "orders.db")) as database:
        database.execute("CREATE TABLE orders(name)")
    command = ["/usr/bin/python3", directory / "server.py", "{port}"]
    return start_hosts(tmp_path, data_path, command, host_count=1)


def check_request(host, request):
    result = json.loads(verify_alert(host, [request], SCRIPT_INJECTION))
    return result["verdict"], "orders.db" in str(result)


@pytest.mark.parametrize("data_path", ["proxy", "kernel"])
def test_database_is_a_gap_only_of_the_request_that_opens_it(tmp_path, data_path):
    with start_server(tmp_path, data_path) as (host,):
        assert check_request(host, b"PING") == ("refuted", False)
        assert check_request(host, b"COUNT") == ("unverifiable", True)


def test_database_that_the_start_opens_is_a_gap_of_every_request(tmp_path):
    with start_server(tmp_path, "kernel", start="database = open_database()") as (host,):
        assert check_request(host, b"PING") == ("unverifiable", True)
