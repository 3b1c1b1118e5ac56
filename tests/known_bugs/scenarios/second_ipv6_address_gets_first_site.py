"""An IPv6 client of a service's second listen address is served by the socket of its first address.

nginx has one site on [fd00::1]:8000 and another on [fd00::3]:8000, behind a transparent guard.
--control adds a wildcard listener, so that nginx has one socket and calls getsockname.
"""

import subprocess

from guard_common import IS_CONTROL, create_cluster, run_script

SITES = {"[fd00::1]": "staff", "[fd00::3]": "customers"}
NETWORK_SETUP = """
ip address add fd00::1/64 dev lo nodad
ip address add fd00::3/64 dev lo nodad
ip address add fd00::9/64 dev lo nodad
ip rule add from 127.0.0.0/8 iif lo table 100
ip route add local 0.0.0.0/0 dev lo table 100
ip -6 rule add from ::1/128 iif lo table 100
ip -6 route add local ::/0 dev lo table 100
"""
NGINX_CONFIG = """
daemon off; master_process off; pid {directory}/nginx.pid; error_log stderr crit;
events {{}}
http {{ access_log off; {servers} }}
"""


def fetch_page(address):
    command = ["curl", "-gs", "-m", "20", "--interface", "fd00::9", f"http://{address}:8000/"]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def check_promise():
    subprocess.run(["sh", "-ec", NETWORK_SETUP], check=True)
    with create_cluster() as cluster:
        (host,) = cluster
        sites = {**SITES, "[::]": "default"} if IS_CONTROL else SITES
        servers = "".join(
            f"server {{ listen {address}:8000; return 200 {name}; }}"
            for address, name in sites.items()
        )
        path = cluster.directory / "nginx.conf"
        path.write_text(NGINX_CONFIG.format(servers=servers, directory=cluster.directory))
        host.add_service(
            name="web",
            listen="[::]:8000",
            service_port=8000,
            client_address="transparent",
            command=["/usr/sbin/nginx", "-e", "stderr", "-c", path],
        )
        cluster.start()
        pages = {address: fetch_page(address) for address in SITES}
        warnings = host.get_status()["warnings"]
        return pages != SITES, f"expected={SITES} actual={pages} warnings={warnings}"


run_script(check_promise)
