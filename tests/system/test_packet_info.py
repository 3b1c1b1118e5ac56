"""A service that selects clients by their packets' destination answers the same ones when guarded."""

import os

import pytest

from harness.cluster import wait_until
from tests.system.packaged_host import ON_CLIENT, SERVER_ADDRESS
from tests.system.systemd_host import create_systemd_host

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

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
