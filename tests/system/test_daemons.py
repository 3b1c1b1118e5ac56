"""Debian's daemons behind Tocsin, with their stock units under systemd and the files in examples/.

Each gets an ordinary session from its usual client, and a replica must answer it in the same way.
"""

import json
import os
from dataclasses import dataclass

import pytest

from harness.cluster import wait_until
from tests.system.packaged_host import ON_CLIENT, SERVER_ADDRESS
from tests.system.systemd_host import create_systemd_host

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")


@dataclass
class Daemon:
    unit: str
    client_command: str
    setup_script: str = ""
    client_output: str = "Hull"  # A part of it.
    # A part of the replica's replies, if cryptography or a data connection ends the replay early.
    partial_reply: str = ""


CURL = f"{ON_CLIENT} curl -sS"
DAEMONS = {
    "nginx": Daemon(
        "nginx",
        f"{CURL} {SERVER_ADDRESS}/parcel",
        """echo Hull >/var/www/html/parcel
        cp /usr/share/tocsin/examples/nginx/site.conf /etc/nginx/sites-available/default""",
    ),
    "apache": Daemon(
        "apache2", f"{CURL} {SERVER_ADDRESS}/parcel", "echo Hull >/var/www/html/parcel"
    ),
    "mosquitto": Daemon("mosquitto", "mosquitto_rr -t parcel -e parcel -q 1 -m Hull"),
    "dnsmasq": Daemon(
        "dnsmasq",
        f"""{ON_CLIENT} dig @{SERVER_ADDRESS} depot.test TXT | grep -q Hull
        {ON_CLIENT} dig +tcp @{SERVER_ADDRESS} depot.test TXT""",
        "printf 'no-resolv\\ntxt-record=depot.test,Hull\\n' >/etc/dnsmasq.d/depot",
    ),
    "postgresql": Daemon(
        "postgresql@15-main",
        """psql postgresql://clerk:toy@127.0.0.1/postgres \
        -c "CREATE TEMP TABLE depots AS SELECT 'Hull'" -c 'TABLE depots'""",
        """pg_conftool 15 main set ssl off
        systemctl start postgresql@15-main
        echo "CREATE USER clerk PASSWORD 'toy'" | runuser -u postgres psql""",
    ),
    "openssh": Daemon(
        "ssh",
        f"""{ON_CLIENT} ssh -F none -i /run/key -o StrictHostKeyChecking=no \
        -o UserKnownHostsFile=/dev/null clerk@{SERVER_ADDRESS} echo Hull""",
        """ssh-keygen -qt ed25519 -N '' -f /run/key
        useradd -p '*' -d /srv/clerk clerk
        install -D -m 644 /run/key.pub /srv/clerk/.ssh/authorized_keys""",
        partial_reply=r"\x0bssh-ed25519\x00\x00\x00@",  # The signature of the key exchange.
    ),
    "etcd": Daemon("etcd", "ETCDCTL_API=3 etcdctl member list", client_output="localhost:2380"),
    "samba": Daemon(
        "smbd",
        f"""echo Hull >/run/parcel
        {ON_CLIENT} smbclient -N //{SERVER_ADDRESS}/public -c 'put /run/parcel a; ls; get a -'""",
        """install -d -m 777 /srv/public
        printf '[public]\\npath=/srv/public\\nguest ok=yes\\nread only=no' >>/etc/samba/smb.conf""",
    ),
    "vsftpd": Daemon(
        "vsftpd",
        f"{CURL} ftp://{SERVER_ADDRESS}/parcel",
        "echo anonymous_enable=YES >>/etc/vsftpd.conf; echo Hull >/srv/ftp/parcel",
        partial_reply="213 5",  # The reply to SIZE.
    ),
    "postfix": Daemon(
        "postfix@-",
        f"""echo Hull | {CURL} -v smtp://{SERVER_ADDRESS} -T - \
        --mail-from clerk@depot.test --mail-rcpt root@localhost 2>&1""",
        client_output="queued as",
    ),
    "memcached": Daemon(
        "memcached",
        r"printf 'set a 0 0 4\r\nHull\r\nget a\r\nquit\r\n' | curl -s telnet://127.0.0.1:11211",
    ),
    "node": Daemon(
        "parcels",
        f"{CURL} {SERVER_ADDRESS}:3000/Hull",
        """mkdir /opt/parcels && cd /opt/parcels
        echo 'require("http").createServer((q, r) => r.end(q.url)).listen(3000)' >server.js
        printf '[Service]\\nUser=www-data\\n' >/etc/systemd/system/parcels.service""",
    ),
    "tomcat": Daemon("tomcat10", f"{CURL} {SERVER_ADDRESS}:8080", client_output="It works"),
}


def replay_recent_sessions(host, name):
    return json.loads(host.run("service", "test", name, "--recent", "--json", check=False).stdout)


@pytest.mark.parametrize("name", DAEMONS)
def test_session_of_a_real_client_replays(package_path, tmp_path, name):
    daemon = DAEMONS[name]
    with create_systemd_host(package_path, tmp_path) as host:
        host.run_shell(daemon.setup_script)
        host.install_example(name)
        host.run_shell(f"systemctl stop {daemon.unit}", check=False)
        host.start_unit(daemon.unit)
        host.wait_until_serving()
        assert daemon.client_output in host.run_shell(daemon.client_command).stdout
        wait_until(lambda: host.get_service_status()["can_verify"])
        assert host.query("service", "test", name)["passed"]

        result = replay_recent_sessions(host, name)
        assert (daemon.partial_reply or daemon.client_output) in result["reply"], result["error"]
        assert result["passed"] != bool(daemon.partial_reply), result["error"]
        host.run_shell(f"systemctl stop {daemon.unit}")
        assert host.run_shell(f"systemctl show -P Result {daemon.unit}").stdout == "success\n"
        assert not host.read_events("service_crashed") + host.read_events("alert_raised")


def test_rpc_over_a_named_pipe_replays(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        host.install_example("samba")
        host.start_unit("smbd")
        host.wait_until_serving()
        host.run_shell(f"{ON_CLIENT} smbclient -N -L {SERVER_ADDRESS} | grep 'Printer Drivers'")
        result = replay_recent_sessions(host, "samba")
        assert "Printer Drivers" in result["reply"].replace(r"\x00", "")
        assert result["passed"], result["error"]


def test_error_names_the_capabilities_that_a_unit_lacks(package_path, tmp_path):
    with create_systemd_host(package_path, tmp_path) as host:
        host.install_example("memcached")
        host.run_shell("sed -i /^Capability/d /etc/systemd/system/memcached.service.d/tocsin.conf")
        host.start_unit("memcached")
        host.wait_for_status(lambda status: "CAP_SYS_PTRACE" in str(status))
