"""After two rosters add absent hosts, one stopped agent closes the other two hosts (P8, L10).

Three hosts run. The second roster adds three absent hosts, and the third adds four more 4 s later.
The hosts keep the second committee, whose quorum needs all three. --control omits that roster.
"""

import os
import signal
import time

from operator_common import FREIGHT, IS_CONTROL, Cluster, is_served, read_inventory
from operator_common import run_reproduction
from tests.system.test_operator_state import sign_roster


def check_gate(directory, exit_stack):
    cluster = Cluster(directory / "fleet", 10)
    exit_stack.callback(cluster.close)
    *others, last = hosts = cluster.hosts[:3]
    for host in hosts:
        host.add_toy(FREIGHT)
    rows = read_inventory(cluster)
    roster_path = cluster.directory / "roster.signed"
    os.replace(sign_roster(cluster, rows[:3], options=["--allow-removals", 7]), roster_path)
    cluster.start(hosts)
    for host_count in (10,) if IS_CONTROL else (6, 10):
        os.replace(sign_roster(cluster, rows[:host_count]), roster_path)
        last.run("config", "reload")
        time.sleep(4)
    time.sleep(10)
    assert all(is_served(host, 5) for host in hosts)
    last.stop(signal.SIGTERM)
    time.sleep(6)
    print({key: others[0].get_status()[key] for key in ("lease", "warnings")})
    return [True] * 2, [is_served(host, 5) for host in others]


run_reproduction(check_gate)
