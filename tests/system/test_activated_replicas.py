"""The replicas of a socket-activated unit start as it does."""

from harness.cluster import TOY_DIRECTORY
from tests.system.execution_filters import wait_for_coverage
from tests.system.test_adopt import host, pytestmark  # noqa: F401
from tests.system.test_unit_templates import SOCKET_UNIT, send_line

# flake8: noqa: F811
PYTHON_UNIT = "[Service]\nUser=www-data\nExecStart=/usr/bin/python3 /opt/depot/main.py\n"
MOVING_SERVER = """import os, socket
assert os.environ["LISTEN_FDS"] == "1"
listener = socket.socket(fileno=os.dup(3))
os.close(3)
while True:
    with listener.accept()[0] as client:
        client.sendall(client.recv(64))
"""
QUOTING_INSTANCE = """import quotes, sys
depot = open("/etc/depot/name").read()
for line in sys.stdin:
    print(quotes.answer_line(line.strip()), depot, flush=True)
"""


def test_server_that_moves_its_listener_has_a_replica(host):
    host.write_file("/opt/depot/main.py", MOVING_SERVER)
    host.write_file("/etc/systemd/system/depot.service", PYTHON_UNIT)
    host.write_file("/etc/systemd/system/depot.socket", "[Socket]\nListenStream=7000")
    host.start_unit("depot.socket")
    assert send_line(host, "box") == "box\n"
    host.run("service", "adopt", "depot", "--apply")
    assert send_line(host, "box") == "box\n"
    assert host.query("service", "test", "depot", "--recent")["reply"].startswith("box")


def test_instance_of_a_template_has_its_files_and_runtime_hooks(host):
    host.write_file("/etc/depot/name", "Hull")
    host.write_file("/opt/depot/quotes.py", (TOY_DIRECTORY / "quotes.py").read_text())
    host.write_file("/opt/depot/main.py", QUOTING_INSTANCE)
    host.write_file("/etc/systemd/system/depot@.service", PYTHON_UNIT + "StandardInput=socket\n")
    host.write_file("/etc/systemd/system/depot.socket", SOCKET_UNIT)
    host.start_unit("depot.socket")
    host.run("service", "adopt", "depot@", "--apply", "--mode", "enforce")
    assert send_line(host, "QUOTE 1").startswith("OK 1")
    assert host.query("service", "test", "depot", "--recent")["reply"].startswith("OK 1 Hull")

    send_line(host, "QUOTE runMarker('token')")
    wait_for_coverage(host)
    assert not send_line(host, "QUOTE runMarker('other')").startswith("OK")
