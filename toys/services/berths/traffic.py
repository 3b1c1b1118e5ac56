"""Traffic for berthsd: ONC RPC records with a random transaction ID and a binary handle."""

import struct
from random import Random

from toys.services.overflow import OverflowToy, list_builds
from toys.traffic import Exchange, Variable, Variation, choose_skewed_key, compute_checksum

HANDLE = Variable(b"{handle}")
PROGRAM_NUMBER = 0x20004265
STATUS, OPEN, BOOK, REMARK = range(1, 5)
AUTH_NONE = bytes(8)
LAST_FRAGMENT = 1 << 31


def encode_opaque(data: bytes) -> bytes:
    return struct.pack(">I", len(data)) + data + bytes(-len(data) % 4)


def encode_record(data: bytes) -> bytes:
    return struct.pack(">I", LAST_FRAGMENT | len(data)) + data


def build_call(
    generator: Random, variation: Variation, procedure: int, arguments: bytes, result: bytes
) -> Exchange:
    credentials = AUTH_NONE
    if Variation.ENCODING in variation:  # AUTH_SYS: a stamp, a host name, a user and no groups.
        host_name = encode_opaque(choose_skewed_key(generator, 20))
        identity = bytes(4) + host_name + struct.pack(">3I", 1000, 1000, 0)
        credentials = struct.pack(">I", 1) + encode_opaque(identity)
    transaction_id = generator.randbytes(4)
    call = transaction_id + struct.pack(">5I", 0, 2, PROGRAM_NUMBER, 1, procedure) + credentials
    reply = transaction_id + struct.pack(">2I", 1, 0) + AUTH_NONE + bytes(4) + result
    return Exchange(encode_record(call + AUTH_NONE + arguments), encode_record(reply))


def build_text_call(
    generator: Random, variation: Variation, procedure: int, text: bytes
) -> list[Exchange]:
    arguments = HANDLE.placeholder + encode_opaque(text)
    result = struct.pack(">I", compute_checksum(text))
    return [build_call(generator, variation, procedure, arguments, result)]


class BerthsToy(OverflowToy):
    def build_login(self, generator: Random) -> list[Exchange]:
        return [build_call(generator, Variation.NONE, OPEN, b"", HANDLE.placeholder)]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return build_text_call(generator, variation, BOOK, value)

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        return build_text_call(generator, Variation.NONE, REMARK, value)


TOY = BerthsToy(
    name="berths",
    framing="stream",
    status_request=build_call(Random(0), Variation.NONE, STATUS, b"", b"").request,
    variables=(HANDLE,),
    max_legal_bytes=72,
    control_offset=88,
)
TOYS = list_builds(TOY, "berthsd")
