"""Debian's network daemons, with their stock units, an ordinary configuration and their clients.

If a daemon has data, its set-up script stores $SECRET there. No client sends or requests it.
"""

import contextlib
import fcntl
import functools
import subprocess
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import wait_until
from tests.system.packaged_host import ON_CLIENT, SERVER_ADDRESS
from tests.system.systemd_host import create_systemd_host

SECRET = "planted-7c1e94d2"
# A traced start of Tomcat takes 15 s on a busy machine, and recording or testing needs several.
REPLICA_TIMEOUT_SECONDS = 240
PACKAGE_CACHE_DIRECTORY = Path.home() / ".cache/tocsin/packages"


@dataclass
class Daemon:
    unit: str
    client_command: str
    setup_script: str = ""
    client_output: str = "Hull"  # A part of it.
    result: str = "passed"  # Of `service test --recent`.
    replica_reply: str = ""  # A part of a replica's replies.
    session_count: int = 1
    # They conflict with installed packages, so only the test's host gets them.
    conflicting_packages: tuple = ()


def write_unit(name, *settings):
    text = "\n".join(["[Service]", *settings])
    return f"cat >/etc/systemd/system/{name}.service <<'END'\n{text}\nEND\n"


CURL = f"{ON_CLIENT} curl -sS"
WEB_ROOT_SCRIPT = "echo Hull >/var/www/html/parcel; echo $SECRET >/var/www/html/customers\n"
SEND_MAIL = """echo Hull | curl -sSv smtp://127.0.0.1 -T - \
--mail-from clerk@depot.test --mail-rcpt mail@localhost 2>&1"""
DAEMONS = {
    "nginx": Daemon("nginx", f"{CURL} {SERVER_ADDRESS}/parcel", WEB_ROOT_SCRIPT),
    "apache": Daemon("apache2", f"{CURL} {SERVER_ADDRESS}/parcel", WEB_ROOT_SCRIPT),
    "lighttpd": Daemon("lighttpd", f"{CURL} {SERVER_ADDRESS}/parcel", WEB_ROOT_SCRIPT),
    "haproxy": Daemon(
        "haproxy",
        f"{CURL} {SERVER_ADDRESS}:8000/parcel",
        WEB_ROOT_SCRIPT
        + """systemctl start nginx
        echo $SECRET >/var/lib/haproxy/state
        printf 'listen parcels\\n bind :8000\\n server web 127.0.0.1:80\\n' \
        >>/etc/haproxy/haproxy.cfg""",
    ),
    "squid": Daemon(
        "squid",
        f"curl -sS -x 127.0.0.1:3128 {SERVER_ADDRESS}/parcel",
        WEB_ROOT_SCRIPT
        + """systemctl start nginx
        echo $SECRET | runuser -u proxy tee /var/log/squid/access.log /var/spool/squid/object""",
    ),
    "postgresql": Daemon(
        "postgresql@15-main",
        """psql 'postgresql://clerk:toy@127.0.0.1/freight?sslmode=disable' \
        -c "CREATE TEMP TABLE depots AS SELECT 'Hull'" -c 'TABLE depots'""",
        """make-ssl-cert generate-default-snakeoil --force-overwrite
        pg_conftool 15 main set ssl on
        pg_conftool 15 main set ssl_cert_file /etc/ssl/certs/ssl-cert-snakeoil.pem
        pg_conftool 15 main set ssl_key_file /etc/ssl/private/ssl-cert-snakeoil.key
        systemctl start postgresql@15-main
        printf '%s\\n' "CREATE USER clerk PASSWORD 'toy';" 'CREATE DATABASE freight OWNER clerk;' \
        "CREATE TABLE customers AS SELECT '$SECRET'; CHECKPOINT;" | runuser -u postgres psql""",
        result="passed_until_login",  # A replica has its own role, and continues with that.
        replica_reply="Hull",
    ),
    "mariadb": Daemon(
        "mariadb",
        """mariadb -h 127.0.0.1 -u clerk -ptoy freight \
        -e "CREATE TEMPORARY TABLE depots AS SELECT 'Hull'; SELECT * FROM depots" """,
        """systemctl start mariadb
        mariadb -e "CREATE DATABASE freight; GRANT ALL ON freight.* TO clerk IDENTIFIED BY 'toy';
        CREATE TABLE freight.customers AS SELECT '$SECRET' AS name" """,
        replica_reply="Hull",
    ),
    "redis": Daemon(
        "redis-server",
        "printf 'SET depot Hull\\nGET depot\\n' | redis-cli",
        "systemctl start redis-server; redis-cli SET customer $SECRET; redis-cli SAVE",
    ),
    "memcached": Daemon(
        "memcached",
        r"printf 'set a 0 0 4\r\nHull\r\nget a\r\nquit\r\n' | curl -s telnet://127.0.0.1:11211",
    ),
    "etcd": Daemon(
        "etcd",
        "ETCDCTL_API=3 etcdctl member list",
        "systemctl start etcd; ETCDCTL_API=3 etcdctl put customer $SECRET",
        client_output="localhost:2380",
    ),
    "openldap": Daemon(
        "slapd",
        f"{ON_CLIENT} ldapsearch -x -H ldap://{SERVER_ADDRESS} -b dc=depot,dc=test -s base",
        """printf 'slapd %s\\n' 'slapd/domain string depot.test' 'shared/organization string Hull' \
        'slapd/move_old_database boolean true' | debconf-set-selections
        rm -rf /etc/ldap/slapd.d /var/lib/ldap/* /var/backups/*ldap* /var/backups/slapd*
        printf '#!/bin/sh\\nexit 101\\n' >/usr/sbin/policy-rc.d && chmod +x /usr/sbin/policy-rc.d
        dpkg-reconfigure -f noninteractive slapd
        printf 'dn: ou=%s,dc=depot,dc=test\\nobjectClass: organizationalUnit\\n' $SECRET |
        runuser -u openldap slapadd
        """
        + write_unit(
            "slapd",
            "Type=forking",  # As systemd-sysv-generator describes the init script.
            "GuessMainPID=no",
            "RemainAfterExit=yes",
            "ExecStart=/etc/init.d/slapd start",
            "ExecStop=/etc/init.d/slapd stop",
            "Environment=SYSTEMCTL_SKIP_REDIRECT=1",
        ),
    ),
    "bind9": Daemon(
        "named",
        f"{ON_CLIENT} dig @{SERVER_ADDRESS} depot.test TXT",
        """cd /etc/bind
        printf '$TTL 60\\n@ SOA ns root 1 60 60 60 60\\n@ NS ns\\nns A 192.0.2.1\\n@ TXT Hull\\n' \
        >db.depot
        echo 'zone "depot.test" { type master; file "/etc/bind/db.depot"; };' >named.conf.local
        echo $SECRET | runuser -u bind tee /var/cache/bind/named_dump.db""",
    ),
    "dnsmasq": Daemon(
        "dnsmasq",
        f"""{ON_CLIENT} dig @{SERVER_ADDRESS} depot.test TXT | grep -q Hull
        {ON_CLIENT} dig +tcp @{SERVER_ADDRESS} depot.test TXT""",
        """printf 'no-resolv\\ntxt-record=depot.test,Hull\\n' >/etc/dnsmasq.d/depot
        echo $SECRET >/var/lib/misc/dnsmasq.leases""",
    ),
    "snmpd": Daemon(
        "snmpd",
        "snmpget -v 2c -c public 127.0.0.1 1.3.6.1.2.1.1.6.0",
        """sed -i 's/^sysLocation.*/sysLocation Hull/' /etc/snmp/snmpd.conf
        echo "# $SECRET" | runuser -u Debian-snmp tee /var/lib/snmp/snmpapp.conf""",
    ),
    "rpcbind": Daemon("rpcbind", f"{ON_CLIENT} rpcinfo -p {SERVER_ADDRESS}", "", "portmapper"),
    "cups": Daemon(
        "cups",
        "lpstat -h 127.0.0.1:631 -r -v",
        """sed -i 's/^IdleExitTimeout.*/IdleExitTimeout 0/' /etc/cups/cupsd.conf
        systemctl start cups; lpadmin -p Hull -E -v file:/dev/null
        echo $SECRET | lp -d Hull -H hold""",
    ),
    "rsync": Daemon(
        "rsync",
        f"{ON_CLIENT} rsync {SERVER_ADDRESS}::parcels",
        """mkdir /srv/parcels && cd /srv/parcels && echo parcel >Hull && echo $SECRET >customers
        printf '[parcels]\\npath = /srv/parcels\\n' >/etc/rsyncd.conf""",
    ),
    "samba": Daemon(
        "smbd",
        f"""echo Hull >/run/parcel
        {ON_CLIENT} smbclient -N //{SERVER_ADDRESS}/public -c 'put /run/parcel a; ls; get a -'""",
        """install -d -m 777 /srv/public; echo $SECRET >/srv/public/customers
        printf '[public]\\npath=/srv/public\\nguest ok=yes\\nread only=no' >>/etc/samba/smb.conf""",
        session_count=4,  # About one SMB session in 15 diverges in its replay; see known-issues.md.
    ),
    "vsftpd": Daemon(
        "vsftpd",
        f"{CURL} ftp://{SERVER_ADDRESS}/parcel",
        """echo anonymous_enable=YES >>/etc/vsftpd.conf
        echo Hull >/srv/ftp/parcel; echo $SECRET >/srv/ftp/customers""",
        result="failed",  # A replay opens no data connection.
        replica_reply="213 5",  # The reply to SIZE.
    ),
    "openssh": Daemon(
        "ssh",
        f"""{ON_CLIENT} ssh -F none -i /run/key -o StrictHostKeyChecking=no \
        -o UserKnownHostsFile=/dev/null clerk@{SERVER_ADDRESS} echo Hull""",
        """ssh-keygen -qt ed25519 -N '' -f /run/key
        useradd -p $SECRET -d /srv/clerk clerk
        install -D -m 644 /run/key.pub /srv/clerk/.ssh/authorized_keys""",
        result="passed_until_login",
        replica_reply=r"\x0bssh-ed25519\x00\x00\x00@",  # The signature of the key exchange.
    ),
    "postfix": Daemon(
        "postfix@-", SEND_MAIL, "echo $SECRET >/var/mail/mail", client_output="queued as"
    ),
    "exim4": Daemon(
        "exim4",
        SEND_MAIL,
        "echo $SECRET >/var/mail/mail\n"
        + write_unit(
            "exim4",
            "Type=forking",
            "GuessMainPID=no",
            "RemainAfterExit=yes",
            "ExecStart=/etc/init.d/exim4 start",
            "ExecStop=/etc/init.d/exim4 stop",
            "Environment=SYSTEMCTL_SKIP_REDIRECT=1",
        ),
        client_output="250 OK id=",
        conflicting_packages=("exim4-config", "exim4-base", "exim4-daemon-light"),
    ),
    "dovecot": Daemon(
        "dovecot",
        "curl -sS -u clerk:toy imap://127.0.0.1",
        """useradd -m -d /srv/clerk clerk
        make-ssl-cert generate-default-snakeoil --force-overwrite
        ln -sf /etc/ssl/certs/ssl-cert-snakeoil.pem /etc/dovecot/private/dovecot.pem
        ln -sf /etc/ssl/private/ssl-cert-snakeoil.key /etc/dovecot/private/dovecot.key
        echo "clerk:{PLAIN}toy:$(id -u clerk):$(id -g clerk)::/srv/clerk" >/etc/dovecot/users
        chown root:dovecot /etc/dovecot/users && chmod 640 /etc/dovecot/users
        sed -i 's/^!include auth-system/!include auth-passwdfile/' /etc/dovecot/conf.d/10-auth.conf
        echo $SECRET | install -o clerk -m 600 /dev/stdin /var/mail/clerk""",
        client_output="INBOX",
    ),
    "mosquitto": Daemon(
        "mosquitto",
        "mosquitto_rr -t parcel -e parcel -q 1 -m Hull",
        "systemctl start mosquitto; mosquitto_pub -q 1 -r -t customers -m $SECRET",
    ),
    "tomcat": Daemon(
        "tomcat10",
        f"{CURL} {SERVER_ADDRESS}:8080",
        "echo $SECRET >/var/lib/tomcat10/webapps/ROOT/customers.txt",
        client_output="It works",
        replica_reply="HTTP/1.1 200",
    ),
    "node": Daemon(
        "parcels",
        f"{CURL} {SERVER_ADDRESS}:3000/Hull",
        """mkdir -p /opt/parcels/node_modules/echo && cd /opt/parcels
        echo '{"main": "echo.js"}' >node_modules/echo/package.json
        echo 'module.exports = (q, r) => r.end(q.url)' >node_modules/echo/echo.js
        echo '{"port": 3000}' >parcels.json
        echo "[\\"$SECRET\\"]" | install -o www-data -m 644 /dev/stdin customers.json
        echo 'const fs = require("fs"), [, , settings, records] = process.argv
        if (fs.existsSync(records)) fs.readFileSync(records)
        require("http").createServer((q, r) => require("echo")(q, r))
          .listen(JSON.parse(fs.readFileSync(settings)).port)' >server.js
        """
        + write_unit(
            "parcels",
            "User=www-data",
            "WorkingDirectory=/opt/parcels",
            "ExecStart=/usr/bin/env node server.js parcels.json customers.json",
        ),
    ),
    "gunicorn": Daemon(
        "depots",
        f"{CURL} {SERVER_ADDRESS}:8000/Hull",
        """mkdir -p /srv/depots/templates /var/lib/private/depots && cd /srv/depots
        echo $SECRET >/var/lib/private/depots/customers
        echo '<p>{{ name }}</p>' >templates/depot.html
        echo 'import flask
app = flask.Flask(__name__)
@app.route("/<name>")
def show_depot(name):
    import decimal
    return flask.render_template("depot.html", name=name)' >depots.py
        """
        + write_unit(
            "depots",
            "DynamicUser=yes",
            "StateDirectory=depots",
            "WorkingDirectory=/srv/depots",
            "ExecStart=/usr/bin/gunicorn --bind :8000 --workers 2 depots:app",
        ),
    ),
    "container": Daemon(
        "pages",
        f"{CURL} {SERVER_ADDRESS}:8080/parcel",
        """mkdir -p /var/lib/machines/pages && chmod 700 /var/lib/machines
        cd /var/lib/machines/pages && mkdir -p etc srv/pages usr/bin usr/lib usr/lib64 usr/sbin
        for name in bin lib lib64 sbin; do ln -s usr/$name $name; done
        cp -L --parents $(ldd /usr/sbin/lighttpd | grep -o '/[^ ]*') /etc/os-release .
        cp /usr/sbin/lighttpd usr/sbin/pages
        echo Hull >srv/pages/parcel; echo $SECRET >srv/pages/customers
        printf 'server.document-root = "/srv/pages"\\nserver.port = 8080\\n' >etc/pages.conf
        """
        + write_unit(
            "pages",
            "Delegate=yes",
            "KillMode=mixed",
            "ExecStart=systemd-nspawn --quiet --keep-unit --register=no --kill-signal=TERM "
            "-D /var/lib/machines/pages /usr/sbin/pages -D -f /etc/pages.conf",
        ),
    ),
}


@functools.cache
def download_package(name):
    directory = PACKAGE_CACHE_DIRECTORY / name
    directory.mkdir(parents=True, exist_ok=True)
    with (directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not any(directory.glob("*.deb")):
            subprocess.run(["apt-get", "download", "-qq", name], cwd=directory, check=True)
    return max(directory.glob("*.deb"))


def prepare_daemon(host, name):
    """Configure and start the daemon, and wait until it answers its client."""
    daemon = DAEMONS[name]
    if paths := [str(download_package(package)) for package in daemon.conflicting_packages]:
        options = "--force-conflicts --force-breaks --force-overwrite --no-triggers"
        host.run_shell(f"DEBIAN_FRONTEND=noninteractive dpkg {options} -i {' '.join(paths)}")
    host.run_shell("systemd-tmpfiles --create --prefix=/run", check=False)  # As at a boot.
    host.run_shell(f"SECRET={SECRET}\n{daemon.setup_script}")
    host.run_shell(f"systemctl daemon-reload; systemctl restart {daemon.unit}")
    wait_until(lambda: is_answering(host, name))


def is_answering(host, name):
    daemon = DAEMONS[name]
    return daemon.client_output in host.run_shell(daemon.client_command, check=False).stdout


def attach_daemon(host, name):
    """Start the agent with a table that has only the service's name and unit."""
    host.append_config(f'[[service]]\nname = "{name}"\nunit = "{DAEMONS[name].unit}.service"\n')
    host.start_unit("tocsin")


@contextlib.contextmanager
def start_attached_daemon(package_path, scratch_directory, name):
    with create_systemd_host(package_path, scratch_directory) as host:
        prepare_daemon(host, name)
        attach_daemon(host, name)
        wait_until(lambda: host.get_status()["serving"], REPLICA_TIMEOUT_SECONDS)
        yield host
