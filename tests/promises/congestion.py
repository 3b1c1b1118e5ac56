"""Gives each site of the private network namespace a lossy WAN link, and saturates it."""

import asyncio
import contextlib
import json
import socket
import subprocess

from tests.promises.network import format_address_set, get_loopback_address, read_counters, run_nft
from tests.promises.plan import Plan
from tests.promises.record import Recorder

TABLE = "ip congestion"
QUEUE_SECONDS = 0.2
# Cross traffic into each site, as a multiple of its link's rate.
OFFERED_LOAD = 1.25
DATAGRAM_BYTES = 1000
DISCARD_PORT = 9


def get_bytes_per_second(plan: Plan) -> int:
    return plan.options.wan_kbit * 1000 // 8


def run_tc(arguments: str) -> bytes:
    return subprocess.check_output(["tc", *arguments.split()])


async def create_links(plan: Plan) -> None:
    """A packet between two sites waits in the queue of the receiving site."""
    options = plan.options
    hosts = range(options.host_count)
    queue_rules = loss_rules = ""
    for site in range(options.site_count):
        addresses = format_address_set([host for host in hosts if plan.get_site(host) == site])
        match = f"ip daddr {addresses} ip saddr != {addresses}"
        queue_rules += f'{match} meta priority set "1:{site + 1}";'
        loss_rules += f"{match} numgen random mod 100 < {options.wan_loss_percent} counter drop;"
    await run_nft(
        f"table {TABLE} {{ chain output {{ type filter hook output priority 0; {queue_rules} }};"
        " chain input { type filter hook input priority 1;"
        f" udp dport {DISCARD_PORT} drop; {loss_rules} }}; }}"
    )
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    run_tc("qdisc add dev lo root handle 1: htb")
    queue_bytes = int(QUEUE_SECONDS * get_bytes_per_second(plan))
    for site in range(options.site_count):
        run_tc(f"class add dev lo parent 1: classid 1:{site + 1} htb rate {options.wan_kbit}kbit")
        run_tc(f"qdisc add dev lo parent 1:{site + 1} bfifo limit {queue_bytes}")


async def send_cross_traffic(plan: Plan, recorder: Recorder, host: int) -> None:
    interval = DATAGRAM_BYTES / (OFFERED_LOAD * get_bytes_per_second(plan))
    destination = get_loopback_address(host), DISCARD_PORT
    send_time = recorder.get_time()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as endpoint:
        while send_time < plan.end_time:
            if send_time > recorder.get_time():
                await recorder.sleep_until(send_time)
            with contextlib.suppress(BlockingIOError):
                endpoint.sendto(bytes(DATAGRAM_BYTES), destination)
            send_time += interval


async def congest_links(plan: Plan, recorder: Recorder) -> None:
    await create_links(plan)
    site_hosts = {plan.get_site(host): host for host in range(plan.options.host_count)}.values()
    await asyncio.gather(*(send_cross_traffic(plan, recorder, host) for host in site_hosts))
    queues = json.loads(run_tc("-statistics -json qdisc show dev lo"))
    recorder.write_entry(
        "congestion",
        overflow_counts=[queue["drops"] for queue in queues if queue["kind"] == "bfifo"],
        loss_counts=await read_counters(TABLE),
    )
