"""A unit behaves under `tocsin exec` as it did before."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.packaged_host import CLIENT_ADDRESS, ON_CLIENT, SERVER_ADDRESS
from tests.system.systemd_host import create_systemd_host
from tests.system.wrapped_units import wrap_unit

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

UNIT_HEADER = "[Service]\nUser=www-data\nStateDirectory=store\nWorkingDirectory=/var/lib/store\n"
START_COMMAND = "ExecStart=/usr/bin/python3 /opt/server.py"
# It saves its records only at "save".
SERVER_SOURCE = """
import socket, sys
listener = socket.create_server((sys.argv[1], int(sys.argv[2])))
with open("records", "ab") as file:
    while True:
        with listener.accept()[0] as client:
            if (request := client.recv(64)) == b"save":
                file.flush()
            elif request != b"ping":
                file.write(request)
            client.sendall(b"ok")
"""
CLIENT_SOURCE = """
import socket, sys
connection = socket.create_connection((sys.argv[1], 7000), 3)
connection.sendall(sys.argv[2].encode())
print(connection.recv(64).decode(), end="")
"""


@pytest.fixture
def host(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as systemd_host:
        systemd_host.start_unit("tocsin")
        yield systemd_host


def send_request(host, text, address="127.0.0.1", prefix=""):
    return host.run_shell(f"{prefix} python3 /opt/client.py {address} {text}", check=False).stdout


def start_store(host, settings, source=SERVER_SOURCE, address="127.0.0.1"):
    host.write_file("/opt/server.py", source)
    host.write_file("/opt/client.py", CLIENT_SOURCE)
    host.write_file("/etc/systemd/system/store.service", f"{UNIT_HEADER}{settings}\n")
    host.start_unit("store")
    wait_until(lambda: send_request(host, "ping", address))


def adopt_store(host):
    wrap_unit(host, "store")
    wait_until(lambda: send_request(host, "ping"))


@pytest.mark.parametrize(
    ("listen_address", "stop_address"), [("0.0.0.0", "127.0.0.1"), (SERVER_ADDRESS, SERVER_ADDRESS)]
)
def test_allow_list_passes_the_stop_command(host, listen_address, stop_address):
    stop_command = f"ExecStop=/usr/bin/python3 /opt/client.py {stop_address} save"
    settings = f"{START_COMMAND} {listen_address} 7000\n{stop_command}"
    start_store(host, settings, address=stop_address)
    assert send_request(host, "first", SERVER_ADDRESS, ON_CLIENT) == "ok"
    wrap_unit(host, "store", allow=[f"{CLIENT_ADDRESS}/32"])
    wait_until(lambda: send_request(host, "ping", SERVER_ADDRESS, ON_CLIENT))
    assert send_request(host, ",second", SERVER_ADDRESS, ON_CLIENT) == "ok"
    host.run_shell("systemctl restart store")
    assert host.run_shell("cat /var/lib/store/records").stdout == "first,second"


def test_undo_deletes_no_other_table_in_place_of_its_own(host):
    start_store(host, f"{START_COMMAND} 127.0.0.1 7000")
    adopt_store(host)
    text = host.config_path.read_text()
    head, tail = text[: text.rindex("[[service]]")], text[text.index("# END tocsin") :]
    table = '[[service]]\nname = "other"\nlisten = "127.0.0.1:7001"\n'
    table += 'command = ["/usr/bin/python3", "-m", "http.server", "-b", "127.0.0.1", "{port}"]\n'
    host.config_path.write_text(head + table + tail)
    result = host.run("service", "adopt", "store", "--undo", check=False)
    assert table in host.config_path.read_text()
    assert "move other tables below" in result.stderr
    host.config_path.write_text(head + tail + table)
    host.run("service", "adopt", "store", "--undo")
    assert table in host.config_path.read_text()
    wait_until(lambda: send_request(host, "ping"))


TEMPLATE_SOURCE = """
import os, socket, sys
listener = socket.create_server(("127.0.0.1", 7000))
while True:
    with listener.accept()[0] as client:
        port = client.recv(64).decode()
        urls = [template.format(port=port) for template in (sys.argv[1], os.environ["TEMPLATE"])]
        client.sendall(" ".join(urls).encode())
"""


@pytest.mark.parametrize(
    "settings",
    [
        pytest.param(f"Environment=TEMPLATE=backup:{{port}}\n{START_COMMAND}", id="direct"),
        pytest.param(
            "ExecStart=/usr/bin/env -i TEMPLATE=backup:{port} /usr/bin/python3 /opt/server.py",
            id="wrapper",
        ),
    ],
)
def test_service_and_replica_keep_the_port_placeholder(host, settings):
    start_store(host, settings + " shard:{port}", TEMPLATE_SOURCE)
    adopt_store(host)
    assert send_request(host, "9001") == "shard:9001 backup:9001"
    host.run("service", "test", "store", "--recent")


@pytest.mark.xfail(raises=AssertionError, reason="see Known issues in README.md")
def test_main_port_is_served_after_the_removal_of_another(host):
    source = "import socket\nother = socket.create_server(('127.0.0.1', 7001))"
    start_store(host, f"{START_COMMAND} 127.0.0.1 7000", source + SERVER_SOURCE)
    adopt_store(host)
    host.write_file("/opt/server.py", SERVER_SOURCE)
    host.run_shell("systemctl restart store")
    assert any(send_request(host, "ping") for _ in range(3))


def test_two_address_families_share_a_second_port(host):
    addresses = [(address, port) for port in (1883, 1884) for address in ("127.0.0.1", "::1")]
    listeners = "".join(f"listener {port} {address}\n" for address, port in addresses)
    host.write_file("/etc/mosquitto/mosquitto.conf", f"allow_anonymous true\n{listeners}")
    host.start_unit("mosquitto")
    wait_until(lambda: host.run_shell("ss -Hltn").stdout.count(":188") == 4)
    wrap_unit(host, "mosquitto")
    for address, port in addresses:
        host.run_shell(f"mosquitto_pub -h {address} -p {port} -t depot -m parcel -q 1")


def test_adopted_nginx_upgrades_its_binary(host):
    host.start_unit("nginx")
    wrap_unit(host, "nginx")
    old_pid = host.run_shell("cat /run/nginx.pid").stdout
    host.run_shell(f"kill -USR2 {old_pid}")
    script = "cat /run/nginx.pid; grep emerg /var/log/nginx/error.log"
    wait_until(lambda: host.run_shell(script, check=False).stdout not in ("", old_pid))
    assert "emerg" not in host.run_shell(script, check=False).stdout
    assert "</html>" in host.run_shell(f"{ON_CLIENT} curl -s {SERVER_ADDRESS}").stdout


def test_missing_ipv6_rule_is_a_listener_error(host):
    host.start_unit("nginx")
    wrap_unit(host, "nginx")
    host.run_shell("ip -6 rule flush table 17400")
    assert "replies from ::1" in host.get_service_status()["listener_error"]


def test_wrapped_unit_is_attached_after_its_undo(host):
    start_store(host, f"{START_COMMAND} 127.0.0.1 7000")
    adopt_store(host)
    result = host.run("service", "adopt", "store", "--apply", check=False)
    assert "already runs under `tocsin exec`" in result.stderr
    host.run("service", "adopt", "store", "--undo")
    wait_until(lambda: send_request(host, "ping"))
    assert "tocsin" not in host.run_shell("systemctl cat store").stdout
    host.run("service", "adopt", "store", "--apply")
    assert host.get_service_status()["data_path"] == "kernel"
