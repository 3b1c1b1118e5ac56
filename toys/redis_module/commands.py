"""Inert triggers and benign load for Debian's redis-server with the toy module."""

import contextlib
import csv
import random
import socket
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from toys.traffic import UNMAPPED_ADDRESS

LABEL_CAPACITY = 64
RETURN_ADDRESS_OFFSET = 72
TIMEOUT_SECONDS = 120


def get_server_command(module_path: str) -> list[str]:
    options = ["--port", "{port}", "--save", "", "--logfile", "/dev/null"]
    return ["redis-server", *options, "--loadmodule", module_path]


def get_service_settings(toy_directory: Path, listen: str) -> dict[str, object]:
    command = get_server_command(str(toy_directory / "redis-parcel.so"))
    return {"name": "redis", "protocol": "tcp", "listen": listen, "command": command}


def encode_command(*words: bytes) -> bytes:
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)


OVERFLOWING_TEXT = b"A" * RETURN_ADDRESS_OFFSET + UNMAPPED_ADDRESS
TRIGGER = encode_command(b"PARCEL.LABEL", OVERFLOWING_TEXT)


def generate_variants(seed: int) -> Iterator[list[bytes]]:
    """Yield one session for each way in which Redis lets a client reach the module's command."""
    generator = random.Random(seed)
    name = bytes(generator.choice(pair) for pair in zip(b"PARCEL.LABEL", b"parcel.label"))
    text = generator.randbytes(RETURN_ADDRESS_OFFSET) + UNMAPPED_ADDRESS
    command = encode_command(name, text)
    yield [command]
    yield [encode_command(name, text.rstrip(b"\0"))]
    yield [encode_command(name, text + generator.randbytes(generator.randrange(1, 200)))]
    yield [command[:-20], command[-20:]]
    yield [encode_command(b"PING") * 3 + command]
    yield [name + b' "' + b"".join(b"\\x%02x" % byte for byte in text) + b'"\r\n']
    yield [encode_command(b"MULTI") + command + encode_command(b"EXEC")]
    yield [encode_command(b"EVAL", b"return redis.call(ARGV[1], ARGV[2])", b"0", name, text)]


def exchange_messages(port: int, messages: Sequence[bytes]) -> bytes:
    """Send the messages and QUIT on one connection. Return the replies that precede QUIT's."""
    replies = b""
    with socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(ConnectionError):
            for message in [*messages, encode_command(b"QUIT")]:
                connection.sendall(message)
            while chunk := connection.recv(65536):
                replies += chunk
    return replies.removesuffix(b"+OK\r\n")


def read_run_id(port: int) -> bytes:
    """Return the identifier that Redis chooses anew at each start."""
    reply = exchange_messages(port, [encode_command(b"INFO", b"server")])
    return reply.split(b"run_id:")[1].split()[0]


def run_benchmark(port: int, *options: object) -> dict[str, float]:
    """Return redis-benchmark's requests per second by test. Any failed request raises an error."""
    command = ["redis-benchmark", "-p", str(port), "--csv", *map(str, options)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    if result.returncode != 0 or result.stderr:
        raise RuntimeError(f"command={command} status={result.returncode}: {result.stderr}")
    return {row["test"]: float(row["rps"]) for row in csv.DictReader(result.stdout.splitlines())}
