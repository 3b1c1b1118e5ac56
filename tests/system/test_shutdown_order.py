"""At shutdown, a `command` service stops before any unit with Before=network.target."""

from harness.cluster import wait_until
from tests.system.test_adopt import host, pytestmark, send_request  # noqa: F401

# flake8: noqa: F811
SERVER = """
import signal, socket, sys, time
records = []
def save_records(*arguments):
    time.sleep(0.5)
    socket.create_connection(("10.98.0.1", 7100), 2).sendall(b"".join(records))
    sys.exit()
signal.signal(signal.SIGTERM, save_records)
listener = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    with listener.accept()[0] as client:
        records.append(client.recv(64))
        client.sendall(b"ok")
"""
BACKEND = """
import pathlib, socket
client = socket.create_server(("", 7100)).accept()[0]
pathlib.Path("/opt/saved").write_bytes(client.recv(64))
"""
UPLINK = """[Unit]
After=network-pre.target
Before=network.target
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStart=ip address add 10.98.0.1/32 dev lo
ExecStop=ip address del 10.98.0.1/32 dev lo
"""
UNITS = "tocsin.service tocsin-guard.service network.target uplink.service"
FILES = {
    "/opt/server.py": SERVER,
    "/opt/backend.py": BACKEND,
    "/opt/saved": "",
    "/etc/systemd/system/backend.service": "[Service]\nExecStart=python3 /opt/backend.py\n",
    "/etc/systemd/system/uplink.service": UPLINK,
    "/etc/systemd/system/boot.target": f"[Unit]\nWants={UNITS}\nPropagatesStopTo={UNITS}\n",
}


def test_service_saves_to_its_back_end_before_the_network_stops(host):
    for path, text in FILES.items():
        host.write_file(path, text)
    host.start_unit("backend boot.target")
    command = ["/usr/bin/python3", "/opt/server.py", "{port}"]
    host.add_service(name="store", listen="127.0.0.1:7000", command=command)
    host.run("config", "reload")
    host.wait_until_serving()
    assert send_request(host, "parcel") == "ok"
    host.run_shell("systemctl stop boot.target")
    wait_until(lambda: host.run_shell("cat /opt/saved").stdout == "parcel")
