"""Traffic for Debian's redis-server with the module in toys/redis_module."""

from dataclasses import dataclass
from pathlib import Path
from random import Random

from toys.redis_module.commands import (
    LABEL_CAPACITY,
    RETURN_ADDRESS_OFFSET,
    encode_command,
    get_server_command,
)
from toys.services.overflow import OverflowToy, list_builds
from toys.traffic import Exchange, Variation, compute_checksum, vary_case

SCRIPT = b"return redis.call(ARGV[1], ARGV[2])"


@dataclass(frozen=True, kw_only=True)
class RedisToy(OverflowToy):
    framing: str = "stream"
    status_request: bytes = encode_command(b"INFO", b"server")
    status_pattern: bytes = rb"run_id:[0-9a-f]{40}"
    accepts_large_values: bool = True

    def get_command(self, toy_directory: Path, patched: bool = False) -> list[str]:
        command = get_server_command(f"{self.get_path(toy_directory, patched)}.so")
        # Protected mode refuses every source address in 127.0.0.0/8 except the first.
        return [*command, "--bind", "127.0.0.1", "--protected-mode", "no"]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        name = vary_case(generator, variation, b"PARCEL.LABEL")
        request = encode_command(name, value)
        if Variation.ENCODING in variation:
            inline_request = b'%b "%b"\r\n' % (name, b"".join(rb"\x%02x" % byte for byte in value))
            script_request = encode_command(b"EVAL", SCRIPT, b"0", name, value)
            request = generator.choice([request, inline_request, script_request])
        reply = b":%d\r\n" % sum(value)
        if Variation.DUPLICATE_FIELD not in variation:
            return [Exchange(request, reply)]
        return [
            Exchange(encode_command(b"MULTI"), b"+OK\r\n"),
            Exchange(request, b"+QUEUED\r\n"),
            Exchange(encode_command(b"EXEC"), b"*1\r\n" + reply),
        ]

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        """The key follows from the value, so that concurrent sessions do not disturb each other."""
        key = b"parcel:%d:%08x" % (len(value), compute_checksum(value))
        return [
            Exchange(encode_command(b"SET", key, value), b"+OK\r\n"),
            Exchange(encode_command(b"GET", key), b"$%d\r\n%b\r\n" % (len(value), value)),
        ]


TOY = RedisToy(name="redis", max_legal_bytes=LABEL_CAPACITY, control_offset=RETURN_ADDRESS_OFFSET)
TOYS = list_builds(TOY, "redis-parcel")
