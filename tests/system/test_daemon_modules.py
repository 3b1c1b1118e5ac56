"""The main job on attached Debian daemons that have data and no replica settings.

Each loads a toy module of toys/daemon_modules, or its own, whose bug a long text reaches.
"""

import os
import shutil
from dataclasses import dataclass

import pytest

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.daemons import CURL, DAEMONS, attach_daemon, is_answering, prepare_daemon
from tests.system.execution_filters import wait_for_coverage, wait_for_service
from tests.system.packaged_host import SERVER_ADDRESS
from tests.system.systemd_host import create_systemd_fleet
from toys.redis_module.commands import LABEL_CAPACITY

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

MODULE_PATH = "/usr/lib/parcel/parcel.so"
BENIGN_TEXT = "H" * (LABEL_CAPACITY - 8)
CHECKSUM = str(sum(BENIGN_TEXT.encode()))
TRIGGER_TEXT = "A" * 100
VARIANT_TEXT = "variant" * 16


@dataclass
class Module:
    file_name: str
    setup_script: str
    client_command: str  # It sends $TEXT to the module.
    benign_output: str = CHECKSUM  # A part of it.


PAM_SCRIPT = f"sed -i '1i auth optional {MODULE_PATH}' /etc/pam.d/"
MODULES = {
    "redis": Module(
        "redis-parcel.so",
        f"echo loadmodule {MODULE_PATH} >>/etc/redis/redis.conf",
        "redis-cli PARCEL.LABEL $TEXT",
    ),
    "apache": Module(
        "apache-parcel.so",
        f"echo LoadModule parcel_module {MODULE_PATH} >/etc/apache2/mods-enabled/parcel.load",
        f"{CURL} {SERVER_ADDRESS}/label?$TEXT",
    ),
    "postgresql": Module(
        "postgresql-log-parcel.so",
        f"pg_conftool 15 main set shared_preload_libraries {MODULE_PATH}",
        'psql "host=127.0.0.1 user=clerk sslmode=disable replication=$TEXT"',
        'invalid value for parameter "replication"',
    ),
    "mosquitto": Module(
        "mosquitto-parcel.so",
        f"echo plugin {MODULE_PATH} >/etc/mosquitto/conf.d/parcel.conf",
        "mosquitto_rr -t parcel -e parcel -q 1 -W 5 -m $TEXT",
        BENIGN_TEXT,
    ),
    "haproxy": Module(
        "haproxy-parcel.so",
        f"""echo 'core.register_converters("label", package.loadlib("{MODULE_PATH}",
          "luaopen_parcel")())' >/etc/haproxy/parcel.lua
        sed -i '/^global/a lua-load /etc/haproxy/parcel.lua' /etc/haproxy/haproxy.cfg
        echo ' http-request return content-type text/plain lf-string %[query,lua.label] \
        if {{ path /label }}' >>/etc/haproxy/haproxy.cfg""",
        f"{CURL} {SERVER_ADDRESS}:8000/label?$TEXT",
    ),
    "node": Module(
        "node-parcel.so",
        f"""cd /opt/parcels/node_modules/echo && cp {MODULE_PATH} parcel.node
        echo 'const label = require("./parcel.node")
        module.exports = (q, r) => r.end(q.url + label(q.url.slice(1)))' >echo.js""",
        f"{CURL} {SERVER_ADDRESS}:3000/$TEXT",
    ),
    "gunicorn": Module(
        "library-parcel.so",
        f"""echo 'import ctypes
library = ctypes.CDLL("{MODULE_PATH}")
@app.route("/label/<text>")
def show_label(text):
    return str(library.parcel_label(text.encode()))' >>/srv/depots/depots.py""",
        f"{CURL} {SERVER_ADDRESS}:8000/label/$TEXT",
    ),
    "snmpd": Module(
        "snmpd-parcel.so",
        f"echo dlmod parcel {MODULE_PATH} >>/etc/snmp/snmpd.conf",
        "snmpget -v 2c -c public -r 0 -t 3 127.0.0.1 "
        "1.3.6.1.2.1.1.99.1$(printf $TEXT | od -An -v -tu1 | tr -s ' \\n' . | sed 's/.$//')",
    ),
    "vsftpd": Module(
        "pam-parcel.so",
        f"""{PAM_SCRIPT}vsftpd; sed -i '2i auth requisite pam_deny.so' /etc/pam.d/vsftpd
        echo delay_failed_login=0 >>/etc/vsftpd.conf""",
        f"{CURL} -u $TEXT:toy ftp://{SERVER_ADDRESS}/parcel",
        "530",
    ),
    "cups": Module(
        "pam-parcel.so",
        f"{PAM_SCRIPT}cups; sed -i '2i auth requisite pam_deny.so' /etc/pam.d/cups",
        "curl -sS -u $TEXT:toy 127.0.0.1:631/admin/conf/cupsd.conf",
        "Unauthorized",
    ),
}


def send_text(host, module, text, timeout_seconds=30):
    script = f"TEXT={text}; timeout {timeout_seconds} {module.client_command} 2>&1"
    return host.run_shell(script, check=False).stdout


def start_daemon(host, name):
    module = MODULES[name]
    path = host.root / MODULE_PATH.lstrip("/")
    path.parent.mkdir()
    shutil.copy(TOY_DIRECTORY / module.file_name, path)
    prepare_daemon(host, name)
    host.run_shell(f"{module.setup_script}\nsystemctl restart {DAEMONS[name].unit}")
    wait_until(lambda: module.benign_output in send_text(host, module, BENIGN_TEXT))
    attach_daemon(host, name)


@pytest.mark.parametrize("name", MODULES)
def test_one_trigger_protects_another_host(package_path, tmp_path, name):
    module, unit = MODULES[name], DAEMONS[name].unit
    with create_systemd_fleet(package_path, tmp_path, host_count=2) as hosts:
        origin, receiver = hosts
        for host in hosts:
            start_daemon(host, name)
        run = receiver.describe_run(unit)
        for host in hosts:
            host.wait_until_serving()
            wait_for_service(host, lambda status: status["can_verify"])

        send_text(origin, module, TRIGGER_TEXT)
        receiver.wait_for_filter_count()
        wait_for_coverage(receiver)
        (entry,) = receiver.query("filter", "list")
        assert entry["state"] == "enforced", entry["substitute"]

        send_text(receiver, module, VARIANT_TEXT, timeout_seconds=8)
        wait_until(lambda: receiver.read_events("input_blocked"))
        assert module.benign_output in send_text(receiver, module, BENIGN_TEXT)
        assert is_answering(receiver, name)
        assert receiver.describe_run(unit) == run
        assert not receiver.read_events("service_crashed")
        assert receiver.get_service_status()["execution_hit_count"] == 0
