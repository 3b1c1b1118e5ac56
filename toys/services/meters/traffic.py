"""Traffic for metersd: xz and a CRC-16 over UDP. A trigger declares less than its log's size."""

import binascii
import lzma
import struct
from random import Random

from toys.services.overflow import OverflowToy, list_builds
from toys.traffic import Exchange, Variation, compute_checksum

XZ_FILTERS = [{"id": lzma.FILTER_LZMA2, "preset": 0, "dict_size": 16384}]
XZ_CHECKS = [lzma.CHECK_CRC32, lzma.CHECK_CRC64, lzma.CHECK_SHA256]


def encode_datagram(kind: bytes, sequence: int = 0, size: int = 0, payload: bytes = b"") -> bytes:
    data = struct.pack(">2scIH", b"FM", kind, sequence, size) + payload
    return data + struct.pack(">H", binascii.crc_hqx(data, 0))


def build_upload(
    generator: Random, variation: Variation, log: bytes, declared_size: int
) -> list[Exchange]:
    check = generator.choice(XZ_CHECKS) if Variation.ENCODING in variation else lzma.CHECK_CRC32
    payload = lzma.compress(log, check=check, filters=XZ_FILTERS)
    sequence = generator.getrandbits(32)
    request = encode_datagram(b"U", sequence, declared_size, payload)
    return [Exchange(request, b"ACK %d %d" % (sequence, compute_checksum(log)))]


class MetersToy(OverflowToy):
    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return build_upload(generator, variation, value, min(len(value), self.max_legal_bytes))

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        return build_upload(generator, Variation.NONE, value, len(value))


TOY = MetersToy(
    name="meters",
    protocol="udp",
    framing="datagram",
    alert_type="buffer-overflow",
    status_request=encode_datagram(b"S"),
    max_legal_bytes=1080,
    control_offset=1080,  # The size field of the next chunk.
    max_attack_bytes=3000,
)
TOYS = list_builds(TOY, "metersd")
