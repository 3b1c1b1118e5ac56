"""Traffic for tachographsd: bzip2 blocks, a binary handle, and a crash in a later request."""

import bz2
import struct
from random import Random

from toys.services.overflow import OverflowToy, list_builds
from toys.traffic import Exchange, Variable, Variation, choose_skewed_key, compute_checksum

HANDLE = Variable(b"{handle}")


def encode_frame(payload: bytes) -> bytes:
    return struct.pack(">I", len(payload)) + payload


def build_request(opcode: bytes, data: bytes, content: bytes) -> Exchange:
    """The reply is the checksum of `content`."""
    reply = encode_frame(struct.pack(">I", compute_checksum(content)))
    return Exchange(encode_frame(opcode + HANDLE.placeholder + data), reply)


class TachographsToy(OverflowToy):
    def build_login(self, generator: Random) -> list[Exchange]:
        return [Exchange(encode_frame(b"O" + bytes(8)), encode_frame(HANDLE.placeholder))]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        level = generator.randint(1, 9) if Variation.ENCODING in variation else 1
        exchanges = [build_request(b"A", bz2.compress(value, level), value)]
        if Variation.DUPLICATE_FIELD in variation:
            exchanges[:0] = self.build_safe_operation(generator, choose_skewed_key(generator, 200))
        return [*exchanges, build_request(b"C", b"", value)]

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        return [build_request(b"V", bz2.compress(value, 1), value)]


TOY = TachographsToy(
    name="tachographs",
    framing="length-prefixed",
    alert_type="buffer-overflow",
    status_request=encode_frame(b"S" + bytes(8)),
    variables=(HANDLE,),
    max_legal_bytes=1400,
    control_offset=1400,  # The size field of the next chunk.
    max_attack_bytes=4000,
)
TOYS = list_builds(TOY, "tachographsd")
