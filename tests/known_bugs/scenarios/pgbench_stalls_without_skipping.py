"""With skip_screening = "never", prepared PostgreSQL statements take over 2 s after an alert (F10).

The seed has pgbench's schema and no rows, and no variant is sent. --control sends no trigger.
--defaults uses the default settings, plain statements and twice the rate. That case must hold.
"""

import re
import subprocess
import sys

import postgresql_common as common
from guard_common import IS_CONTROL, run_script

SCHEMA = """CREATE TABLE pgbench_accounts(aid int PRIMARY KEY, bid int, abalance int, filler text)
CREATE TABLE pgbench_history(tid int, bid int, aid int, delta int, mtime timestamp, filler text)
CREATE TABLE pgbench_tellers(tid int PRIMARY KEY, bid int, tbalance int, filler text)
CREATE TABLE pgbench_branches(bid int PRIMARY KEY, bbalance int, filler text)"""


def run_pgbench(host, options):
    command = ["pgbench", *options.split(), common.format_address(host.port)]
    return subprocess.check_output(command, text=True)


def check_promise():
    uses_defaults = "--defaults" in sys.argv
    settings = {} if uses_defaults else {"skip_screening": "never"}
    protocol, rate_divisor = ("simple", 5) if uses_defaults else ("prepared", 10)
    with common.start_hosts(SCHEMA, **settings) as (origin, peer):
        run_pgbench(peer, "-i -q -I g -s 4")
        report = run_pgbench(peer, f"-n -M {protocol} -c 8 -T 3")
        peak_rate = float(re.search(r"tps = (\S+)", report)[1])
        if not IS_CONTROL:
            common.raise_alert(origin, peer)
        target_rate = peak_rate / rate_divisor
        report = run_pgbench(peer, f"-n -M {protocol} -c 8 -T 15 -R {target_rate} -L 2000")
        late_count = sum(map(int, re.findall(r"(?:skipped|latency limit): (\d+)", report)))
        rate = re.search(r"tps = (\d+)", report)[1]
        print(peer.get_status()["warnings"])
        return late_count > 0, f"peak_rate={peak_rate:.0f} rate={rate} late_count={late_count}"


run_script(check_promise)
