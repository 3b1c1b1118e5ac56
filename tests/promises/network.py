"""Partitions a private network namespace, and observes partitions between machines."""

import asyncio
import contextlib
import itertools
import os
import re
import socket
import subprocess
import sys
from collections.abc import Sequence

from tests.promises.plan import PEER_BASE_PORT
from tests.promises.record import Recorder

NAMESPACE_VARIABLE = "TOCSIN_PROMISES_PARENT_NAMESPACE"
HEARTBEAT_PORT = PEER_BASE_PORT - 1
HEARTBEAT_SECONDS = 0.02
TABLE_NUMBERS = itertools.count()


def enter_network_namespace() -> None:
    """Re-execute this program in a new network namespace, unless it already runs in one."""
    namespace = os.readlink("/proc/self/ns/net")
    if os.environ.setdefault(NAMESPACE_VARIABLE, namespace) == namespace:
        user_options = ["--map-current-user", "--keep-caps"] if os.geteuid() != 0 else []
        os.execvp("unshare", ["unshare", "--net", *user_options, *sys.orig_argv])
    os.environ["PATH"] += ":/usr/sbin"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def get_loopback_address(host: int) -> str:
    return f"127.1.{host // 250}.{host % 250 + 1}"


def format_address_set(hosts: Sequence[int]) -> str:
    return "{" + ", ".join(map(get_loopback_address, hosts)) + "}"


async def run_nft(script: str) -> str:
    assert NAMESPACE_VARIABLE in os.environ, "nft may run only in the private network namespace"
    process = await asyncio.create_subprocess_exec("nft", script, stdout=subprocess.PIPE)
    output, _ = await process.communicate()
    assert process.returncode == 0, f"nft failed for script={script!r}"
    return output.decode()


async def read_counters(table: str) -> list[int]:
    """Return the packet count of each rule that has a counter."""
    return list(map(int, re.findall(r"packets (\d+)", await run_nft(f"list table {table}"))))


class Partition:
    """Drops every packet between `hosts` and all other hosts except reachable_hosts."""

    def __init__(self, hosts: Sequence[int], reachable_hosts: Sequence[int] = ()) -> None:
        self.table = f"ip partition_{next(TABLE_NUMBERS)}"
        self.side = format_address_set(hosts)
        self.reachable = format_address_set([*hosts, *reachable_hosts])
        self.rules: dict[str, str] = {}

    async def add_rules(self, is_inbound_only: bool = False) -> None:
        matches = {"inbound": f"ip daddr {self.side} ip saddr != {self.reachable}"}
        if not is_inbound_only:
            matches["outbound"] = f"ip saddr {self.side} ip daddr != {self.reachable}"
        for direction, match in matches.items():
            self.rules[f"{direction}_udp"] = f"{match} ip protocol udp counter drop;"
            self.rules[f"{direction}_other"] = f"{match} counter drop;"
        await run_nft(
            f"table {self.table} {{ chain input {{ type filter hook input priority 0;"
            f" {' '.join(self.rules.values())} }}; }}"
        )

    async def count_dropped_packets(self) -> dict[str, int]:
        return dict(zip(self.rules, await read_counters(self.table), strict=True))

    async def remove_rules(self) -> None:
        await run_nft(f"delete table {self.table}")


class ContactMonitor:
    """Exchanges empty datagrams with the other machines. Only their arrival times are used."""

    def __init__(self, addresses: Sequence[str], recorder: Recorder) -> None:
        self.recorder = recorder
        self.arrival_times = dict.fromkeys(addresses, 0.0)

    def get_contact_time(self) -> float:
        """Return the last time since which more than a third of the machines have been heard."""
        return sorted(self.arrival_times.values(), reverse=True)[len(self.arrival_times) // 3]

    async def exchange_heartbeats(self) -> None:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as endpoint:
            endpoint.bind(("", HEARTBEAT_PORT))
            while True:
                for address in self.arrival_times:
                    with contextlib.suppress(OSError):
                        endpoint.sendto(b"", (address, HEARTBEAT_PORT))
                await asyncio.sleep(HEARTBEAT_SECONDS)
                with contextlib.suppress(BlockingIOError):
                    while True:
                        _, (address, _) = endpoint.recvfrom(1)
                        if address in self.arrival_times:
                            self.arrival_times[address] = self.recorder.get_time()
