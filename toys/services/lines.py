"""The base of the toys on line_server.h."""

from dataclasses import dataclass
from random import Random

from toys.services.overflow import OverflowToy
from toys.traffic import Exchange, Variation, compute_checksum, vary_case


def encode_checksum_reply(result: bytes) -> bytes:
    return b"OK %08x\n" % compute_checksum(result)


def build_command(
    generator: Random, variation: Variation, verb: bytes, argument: bytes, result: bytes
) -> list[Exchange]:
    """The reply is the checksum of `result`."""
    space, line_end = b" ", b"\n"
    if Variation.ENCODING in variation:
        space, line_end = b" " * generator.randint(1, 3), b"\r\n"
    request = vary_case(generator, variation, verb) + space + argument + line_end
    return [Exchange(request, encode_checksum_reply(result))]


@dataclass(frozen=True, kw_only=True)
class LineToy(OverflowToy):
    """By default the argument of `verb` is the vulnerable field."""

    verb: bytes
    framing: str = "stream"
    status_request: bytes = b"STATUS\n"
    is_text: bool = True
    accepts_large_values: bool = True

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return build_command(generator, variation, self.verb, value, value)

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        text = value.replace(b"\0", b"")
        return build_command(generator, Variation.NONE, b"NOTE", text, text)
