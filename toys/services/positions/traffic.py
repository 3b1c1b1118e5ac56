"""Traffic for positionsd: Protobuf over UDP."""

import struct
from dataclasses import dataclass
from random import Random

from toys.services.overflow import OverflowToy, list_builds
from toys.traffic import Exchange, Variation, choose_skewed_key, compute_checksum

SENSOR_FRAME_BYTES = 96
VEHICLE, LATITUDE, LONGITUDE, TIME, SENSOR_FRAME, REMARK, REQUESTS_STATUS = range(1, 8)
VARINT, FIXED_64, LENGTH_DELIMITED, FIXED_32 = 0, 1, 2, 5


def encode_varint(number: int, min_bytes: int = 1) -> bytes:
    if number < 128 and min_bytes <= 1:
        return bytes([number])
    return bytes([number & 127 | 128]) + encode_varint(number >> 7, min_bytes - 1)


def encode_field(number: int, wire_type: int, value: bytes, min_length_bytes: int = 1) -> bytes:
    length = encode_varint(len(value), min_length_bytes) if wire_type == LENGTH_DELIMITED else b""
    return encode_varint(number << 3 | wire_type) + length + value


def build_report(
    generator: Random, variation: Variation, sensor_frame: bytes, remark: bytes
) -> list[Exchange]:
    vehicle = choose_skewed_key(generator, 12)
    min_length_bytes = generator.randint(1, 4) if Variation.ENCODING in variation else 1
    fields = [
        encode_field(VEHICLE, LENGTH_DELIMITED, vehicle),
        encode_field(LATITUDE, FIXED_64, struct.pack("<d", generator.uniform(45, 60))),
        encode_field(LONGITUDE, FIXED_64, struct.pack("<d", generator.uniform(-5, 25))),
        encode_field(TIME, VARINT, encode_varint(generator.getrandbits(41))),
        encode_field(SENSOR_FRAME, LENGTH_DELIMITED, sensor_frame, min_length_bytes),
        encode_field(REMARK, LENGTH_DELIMITED, remark) if remark else b"",
    ]
    if Variation.FIELD_ORDER in variation:
        generator.shuffle(fields)
    if Variation.DUPLICATE_FIELD in variation:
        fields.insert(0, encode_field(SENSOR_FRAME, LENGTH_DELIMITED, generator.randbytes(8)))
    checksum = compute_checksum(sensor_frame.ljust(SENSOR_FRAME_BYTES, b"\0"))
    checksum ^= compute_checksum(vehicle + remark)
    return [Exchange(b"".join(fields), encode_field(1, FIXED_32, struct.pack("<I", checksum)))]


@dataclass(frozen=True, kw_only=True)
class PositionsToy(OverflowToy):
    protocol: str = "udp"
    framing: str = "datagram"
    status_request: bytes = encode_field(REQUESTS_STATUS, VARINT, encode_varint(1))

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return build_report(generator, variation, value, b"")

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        return build_report(generator, Variation.NONE, generator.randbytes(16), value)


TOYS = list_builds(
    PositionsToy(name="positions", max_legal_bytes=SENSOR_FRAME_BYTES, control_offset=104),
    "positionsd",
)
