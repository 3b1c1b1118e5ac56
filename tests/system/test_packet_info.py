"""A service that selects by its clients' destination address answers alike when guarded."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.packaged_host import ON_CLIENT, SERVER_ADDRESS
from tests.system.systemd_host import create_systemd_host

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

SITE_SERVER = """
import select, signal, socket
sites = {}

def open_sites(*_):
    previous = list(sites)
    for address in open("/opt/addresses").read().split():
        sites[socket.create_server((address, 80))] = address
        for _ in range(1_000_000):  # The start goes on after the first listen.
            pass
    for listener in previous:
        del sites[listener]
        listener.close()

signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
open_sites()
while True:
    if signal.sigtimedwait([signal.SIGHUP], 0):
        open_sites()
    for listener in select.select(list(sites), [], [], 0.1)[0]:
        with listener.accept()[0] as client:
            client.recv(100)
            client.sendall(sites[listener].encode())
"""
WAN_SCRIPT = """
ip link add wan0 up type veth peer name wan0 netns client
ip -n client link set wan0 up
ip address add 198.51.100.1/24 dev wan0
ip -n client address add 198.51.100.2/24 dev wan0
for pair in "server0 client0 1" "wan0 wan0 2"; do
  set -- $pair
  ip address add 2001:db8:$3::1/64 dev $1 nodad
  ip -n client address add 2001:db8:$3::2/64 dev $2 nodad
done
"""


def is_answered(host, address, option, timeout_seconds):
    query = f"dig {option} +tries=1 +time={timeout_seconds} @{address} depot.test TXT"
    return "Hull" in host.run_shell(f"{ON_CLIENT} {query}", check=False).stdout


@pytest.mark.parametrize(
    "setting", ["interface=server0", f"listen-address={SERVER_ADDRESS},2001:db8:1::1"]
)
def test_dnsmasq_answers_only_its_own_network(package_path, tmp_path, setting):
    with create_systemd_host(package_path, tmp_path) as host:
        host.run_shell(WAN_SCRIPT)
        text = f"no-resolv\ntxt-record=depot.test,Hull\n{setting}\n"
        host.write_file("/etc/dnsmasq.d/depot", text)
        host.install_example("dnsmasq")
        host.start_unit("dnsmasq")
        host.wait_until_serving()
        for option in ("+notcp", "+tcp"):
            for lan, wan in [(SERVER_ADDRESS, "198.51.100.1"), ("2001:db8:1::1", "2001:db8:2::1")]:
                wait_until(lambda: is_answered(host, lan, option, 5))
                assert not is_answered(host, wan, option, 1)


@pytest.mark.parametrize("families", ["", "AF_UNIX AF_INET AF_INET6"], ids=["all", "no_netlink"])
def test_apache_serves_the_site_of_each_address(package_path, tmp_path, families):
    addresses = ["198.51.100.1", "198.51.100.3", "[2001:db8:2::1]", "[2001:db8:2::3]"]
    with create_systemd_host(package_path, tmp_path) as host:
        host.run_shell(WAN_SCRIPT)
        host.run_shell("ip address add 198.51.100.3/24 dev wan0")
        host.run_shell("ip address add 2001:db8:2::3/64 dev wan0 nodad")
        for index, address in enumerate(addresses):
            host.write_file(f"/var/www/{index}/index.html", address)
            site = f"<VirtualHost {address}:80>\nDocumentRoot /var/www/{index}\n</VirtualHost>\n"
            host.write_file(f"/etc/apache2/sites-enabled/{index}.conf", site)
        settings = f"[Service]\nRestrictAddressFamilies={families}\n"
        host.write_file("/etc/systemd/system/apache2.service.d/hardening.conf", settings)
        host.install_example("apache")
        host.start_unit("apache2")
        host.wait_until_serving()
        for address in addresses:
            assert host.run_shell(f"{ON_CLIENT} curl -gs 'http://{address}'").stdout == address


def test_each_address_reaches_its_own_socket(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        host.run_shell(WAN_SCRIPT)
        host.run_shell("ip address add 198.51.100.3/24 dev wan0")
        host.run_shell("ip address add 198.51.100.4/24 dev wan0")
        host.write_file("/opt/sites.py", SITE_SERVER)
        host.write_file("/opt/addresses", "198.51.100.1 198.51.100.3")
        host.install_example("apache")
        command = "tocsin exec --service apache -- /usr/bin/python3 /opt/sites.py"
        settings = f"[Service]\nType=simple\nExecStop=\nExecStart=\nExecStart={command}\n"
        host.write_file("/etc/systemd/system/apache2.service.d/z.conf", settings)
        host.run_shell("systemctl daemon-reload")
        host.start_unit("apache2")
        host.wait_until_serving()

        def fetch_reply(address):
            script = f"exec 3<>/dev/tcp/{address}/80; echo >&3; cat <&3"
            return host.run_shell(f"{ON_CLIENT} timeout 5 bash -c '{script}'", check=False).stdout

        for _ in range(2):
            for address in ("198.51.100.3", "198.51.100.1"):
                assert fetch_reply(address) == address
            host.run("service", "restart", "apache", "--force")
        host.wait_until_serving()
        host.write_file("/opt/addresses", "198.51.100.4")
        host.run_shell("systemctl kill --kill-whom=main --signal=HUP apache2")
        wait_until(lambda: fetch_reply("198.51.100.4") == "198.51.100.4")


def test_link_local_client_is_served(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        host.run_shell("ip address add fe80::1/64 dev server0 nodad")
        host.run_shell("ip -n client address add fe80::2/64 dev client0 nodad")
        host.write_file("/var/www/html/index.html", "depot")
        host.install_example("apache")
        host.start_unit("apache2")
        host.wait_until_serving()
        command = f"{ON_CLIENT} curl -gs -m 30 'http://[fe80::1%25client0]'"
        assert host.run_shell(command).stdout == "depot"


STAGGERED_SERVER = """
import socket, sys, threading, time

def serve_clients(listener, address):
    while True:
        with listener.accept()[0] as client:
            client.recv(100)
            client.sendall(address.encode())

time.sleep(0.5)
for address in ("198.51.100.1", "198.51.100.3"):
    listener = socket.create_server((address, 80))
    threading.Thread(target=serve_clients, args=[listener, address]).start()
    time.sleep(float(sys.argv[1]))
"""


@pytest.mark.parametrize("gap_seconds", [0.05, 3])
def test_held_client_waits_for_the_socket_of_its_address(package_path, tmp_path, gap_seconds):
    with create_systemd_host(package_path, tmp_path) as host:
        host.run_shell(WAN_SCRIPT)
        host.run_shell("ip address add 198.51.100.3/24 dev wan0")
        host.write_file("/opt/sites.py", STAGGERED_SERVER)
        host.install_example("apache")
        command = f"tocsin exec --service apache -- /usr/bin/python3 /opt/sites.py {gap_seconds}"
        settings = f"[Service]\nType=simple\nExecStop=\nExecStart=\nExecStart={command}\n"
        host.write_file("/etc/systemd/system/apache2.service.d/z.conf", settings)
        host.start_unit("apache2")
        script = "exec 3<>/dev/tcp/198.51.100.3/80; echo >&3; cat <&3"

        def fetch_reply():
            return host.run_shell(f"{ON_CLIENT} timeout 20 bash -c '{script}'", check=False).stdout

        wait_until(lambda: fetch_reply() == "198.51.100.3")
        host.run("service", "restart", "apache", "--force")
        assert wait_until(fetch_reply) == "198.51.100.3"
