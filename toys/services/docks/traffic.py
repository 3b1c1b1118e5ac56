"""Traffic for docksd: a binary protocol with a server-chosen 64-bit handle."""

import struct
from dataclasses import dataclass
from random import Random

from toys.services.overflow import OverflowToy, list_builds
from toys.traffic import Exchange, Variable, Variation, choose_skewed_key, compute_checksum

HANDLE = Variable(b"{handle}")
MAX_VALUE_BYTES = 255


def encode_message(opcode: bytes, value: bytes = b"", handle: bytes = bytes(8)) -> bytes:
    return opcode + bytes([len(value)]) + handle + value


def build_call(opcode: bytes, value: bytes, result: int) -> Exchange:
    reply = encode_message(opcode, struct.pack("<I", result))
    return Exchange(encode_message(opcode, value, HANDLE.placeholder), reply)


@dataclass(frozen=True, kw_only=True)
class DocksToy(OverflowToy):
    framing: str = "stream"
    status_request: bytes = encode_message(b"S")
    variables: tuple[Variable, ...] = (HANDLE,)
    max_attack_bytes: int = MAX_VALUE_BYTES

    def build_login(self, generator: Random) -> list[Exchange]:
        return [Exchange(encode_message(b"O"), encode_message(b"O", bytes(4), HANDLE.placeholder))]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        exchanges = [build_call(b"N", value, len(value))]
        other_text = choose_skewed_key(generator, self.max_legal_bytes)
        if Variation.DUPLICATE_FIELD in variation:
            exchanges.insert(0, build_call(b"N", other_text, len(other_text)))
        if Variation.FIELD_ORDER in variation and generator.random() < 0.5:
            exchanges += self.build_safe_operation(generator, other_text)
        dock = compute_checksum(value.ljust(self.max_legal_bytes))
        return [*exchanges, build_call(b"C", b"", dock)]

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        remark = value[:MAX_VALUE_BYTES]
        return [build_call(b"R", remark, compute_checksum(remark))]


TOYS = list_builds(
    DocksToy(name="docks", max_legal_bytes=40, control_offset=40),
    "docksd",
    hardened_alert_type="execution-control",
)
