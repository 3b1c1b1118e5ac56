"""Traffic for scansd: zlib-compressed frames with a CRC-32."""

import struct
import zlib
from dataclasses import dataclass
from random import Random

from toys.services.overflow import OverflowToy, list_builds
from toys.traffic import Exchange, Variation, choose_skewed_key, compute_checksum

LOCATION_BYTES = 512


def encode_batch(records: list[tuple[bytes, bytes]], level: int = 6) -> bytes:
    batch = b"".join(struct.pack(">cI", kind, len(value)) + value for kind, value in records)
    stream = zlib.compress(batch, level)
    return struct.pack(">II", 4 + len(stream), zlib.crc32(stream)) + stream


def build_batch(records: list[tuple[bytes, bytes]], level: int = 6) -> list[Exchange]:
    total = sum(compute_checksum(value) for _, value in records) % 2**32
    return [Exchange(encode_batch(records, level), struct.pack(">II", 4, total))]


@dataclass(frozen=True, kw_only=True)
class ScansToy(OverflowToy):
    framing: str = "length-prefixed"
    status_request: bytes = encode_batch([])
    accepts_large_values: bool = True

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        records = [(b"B", value)]
        if Variation.DUPLICATE_FIELD in variation:
            records.insert(0, (b"B", choose_skewed_key(generator, self.max_legal_bytes)))
        if Variation.FIELD_ORDER in variation:
            records.append((b"L", choose_skewed_key(generator, LOCATION_BYTES)))
            generator.shuffle(records)
        level = generator.randint(0, 9) if Variation.ENCODING in variation else 6
        return build_batch(records, level)

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        kind = generator.choice([b"L", b"P"]) if len(value) <= LOCATION_BYTES else b"P"
        return build_batch([(kind, value)])


TOYS = list_builds(ScansToy(name="scans", max_legal_bytes=48, control_offset=72), "scansd")
