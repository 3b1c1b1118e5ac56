"""Measures a bare broadcast in a loopback cluster of Debian's Serf (lan profile, no encryption)."""

import contextlib
import ipaddress
import json
import math
import os
import random
import selectors
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgpack

from harness.cluster import wait_until

SUBNET = ipaddress.IPv4Network("127.77.0.0/16")
GOSSIP_PORT = 17946
RPC_PORT = 17373
PAYLOAD_BYTES = 500
EVENT_INTERVAL_SECONDS = 1.5
DELIVERY_TIMEOUT_SECONDS = 60
FORMATION_TIMEOUT_SECONDS = 600
WARM_UP_SECONDS = 30


class RpcClient:
    """A connection to the MessagePack RPC listener of one Serf agent."""

    def __init__(self, address: str) -> None:
        self.address = address
        self.socket = socket.create_connection((address, RPC_PORT), timeout=60)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # Serf encodes binary payloads with the MessagePack string type.
        self.unpacker = msgpack.Unpacker(unicode_errors="surrogateescape")
        self.sequence_number = 0
        self.call_command("handshake", {"Version": 1})

    def fill_buffer(self) -> None:
        data = self.socket.recv(65536)
        if not data:
            raise ConnectionError(f"agent={self.address} closed the RPC connection")
        self.unpacker.feed(data)

    def read_message(self) -> dict[str, Any]:
        while (message := next(self.unpacker, None)) is None:
            self.fill_buffer()
        return dict(message)

    def call_command(self, command: str, *body: dict[str, Any]) -> None:
        """Send a request and check the response header; leave any response body unread."""
        self.sequence_number += 1
        messages = [{"Command": command, "Seq": self.sequence_number}, *body]
        self.socket.sendall(b"".join(map(msgpack.Packer(use_bin_type=False).pack, messages)))
        if error := self.read_message()["Error"]:
            raise RuntimeError(f"command={command} failed on agent={self.address}: {error}")

    def get_counters(self) -> dict[str, int]:
        self.call_command("stats")
        counters = self.read_message()["serf"]
        return {name: int(value) for name, value in counters.items() if value.isdigit()}


class SerfCluster:
    """Agents that run until `stack` closes."""

    def __init__(self, stack: contextlib.ExitStack, node_count: int) -> None:
        self.stack = stack
        self.generator = random.Random(1)
        self.config_path = Path(stack.enter_context(tempfile.TemporaryDirectory()), "serf.json")
        self.config_path.write_text(json.dumps({"user_event_size_limit": PAYLOAD_BYTES + 128}))
        addresses = [str(SUBNET[index + 1]) for index in range(node_count)]
        self.processes = {address: self.start_agent(address) for address in addresses}
        self.clients = [self.connect_agent(address) for address in addresses]
        self.wait_for_all(self.join_if_incomplete)
        self.wait_for_all(lambda client: client.get_counters()["intent_queue"] == 0)
        time.sleep(WARM_UP_SECONDS)
        self.selector = stack.enter_context(selectors.DefaultSelector())
        for stream in map(self.connect_agent, addresses):
            stream.call_command("stream", {"Type": "user"})
            self.selector.register(stream.socket, selectors.EVENT_READ, stream)

    def start_agent(self, address: str) -> subprocess.Popen[bytes]:
        for port in (GOSSIP_PORT, RPC_PORT):
            socket.create_server((address, port)).close()  # Fails if another program listens.
        command = ["setpriv", "--pdeathsig=KILL", "serf", "agent", "-profile=lan", "-log-level=err"]
        command += [f"-node={address}", f"-config-file={self.config_path}"]
        command += [f"-bind={address}:{GOSSIP_PORT}", f"-rpc-addr={address}:{RPC_PORT}"]
        environment = {**os.environ, "GOMAXPROCS": "2"}
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, env=environment)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        time.sleep(self.generator.uniform(0, 0.02))  # Decorrelates the gossip timers.
        return process

    def connect_agent(self, address: str) -> RpcClient:
        def try_connect() -> RpcClient | None:
            try:
                return RpcClient(address)
            except ConnectionRefusedError:
                return None

        client: RpcClient = wait_until(try_connect)
        self.stack.enter_context(client.socket)
        return client

    def wait_for_all(self, predicate: Callable[[RpcClient], bool]) -> None:
        deadline = time.monotonic() + FORMATION_TIMEOUT_SECONDS
        while not all([predicate(client) for client in self.clients]):
            if time.monotonic() > deadline:
                raise TimeoutError(f"no cluster after timeout={FORMATION_TIMEOUT_SECONDS}s")
            time.sleep(3)

    def join_if_incomplete(self, client: RpcClient) -> bool:
        """Return True if the agent already knows every member."""
        counters = client.get_counters()
        if counters["members"] - counters["failed"] - counters["left"] == len(self.clients):
            return True
        seed_endpoint = f"{self.clients[client is self.clients[0]].address}:{GOSSIP_PORT}"
        client.call_command("join", {"Existing": [seed_endpoint], "Replay": True})
        client.read_message()
        return False

    def stop_agents(self, share: float) -> None:
        for client in self.generator.sample(self.clients, round(share * len(self.clients))):
            self.processes[client.address].send_signal(signal.SIGSTOP)
            self.clients.remove(client)

    def measure_broadcasts(self, event_count: int) -> list[float]:
        """Return each event's milliseconds to the last live agent; infinity if one missed it."""
        send_times = {}
        arrivals: dict[str, dict[str, float]] = {}
        for _ in range(event_count):
            payload = self.generator.randbytes(PAYLOAD_BYTES)
            name = payload[:8].hex()
            arrivals[name] = {}
            send_times[name] = time.monotonic()
            event = {"Name": name, "Payload": payload, "Coalesce": False}
            self.generator.choice(self.clients).call_command("event", event)
            deadline = time.monotonic() + EVENT_INTERVAL_SECONDS * self.generator.uniform(0.8, 1.2)
            while time.monotonic() < deadline:
                self.record_arrivals(arrivals, deadline)

        def is_complete(name: str) -> bool:
            return len(arrivals[name]) == len(self.clients)

        deadline = time.monotonic() + DELIVERY_TIMEOUT_SECONDS
        while time.monotonic() < deadline and not all(map(is_complete, arrivals)):
            self.record_arrivals(arrivals, deadline)
        return [
            1000 * (max(times.values()) - send_times[name]) if is_complete(name) else math.inf
            for name, times in arrivals.items()
        ]

    def record_arrivals(self, arrivals: dict[str, dict[str, float]], deadline: float) -> None:
        for key, _ in self.selector.select(deadline - time.monotonic()):
            stream: RpcClient = key.data
            stream.fill_buffer()
            for message in stream.unpacker:
                if message.get("Name") in arrivals:
                    arrivals[message["Name"]].setdefault(stream.address, time.monotonic())
