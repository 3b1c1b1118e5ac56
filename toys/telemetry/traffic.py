"""Traffic for telemetryd: binary, stateless datagrams."""

from itertools import groupby
from random import Random

from toys.traffic import (
    Exchange,
    Toy,
    Variation,
    choose_length,
    choose_skewed,
    compute_checksum,
    generate_filler,
)

TABLE_BYTES = 128
MAX_RECORD_BYTES = 255
TRAP_INSTRUCTION = b"\xcc"  # int3
UNDEFINED_INSTRUCTION = b"\x0f\x0b"  # ud2
CONVERT, CHECKSUM, STATUS = b"T\x01", b"T\x02", b"T\x03"
LITERAL, RUN, DELTA, GAIN, COMMENT = range(1, 6)


def encode_record(record_type: int, value: bytes) -> bytes:
    return bytes([record_type, len(value)]) + value


def encode_samples(record_type: int, samples: bytes) -> bytes:
    """Encode up to MAX_RECORD_BYTES samples. RUN falls back to LITERAL where that is shorter."""
    if record_type == DELTA:
        deltas = bytes((new - old) % 256 for old, new in zip(b"\0" + samples, samples))
        return encode_record(DELTA, deltas)
    literal = encode_record(LITERAL, samples)
    if record_type == LITERAL:
        return literal
    runs = (bytes([len(list(run)), sample]) for sample, run in groupby(samples))
    return min(literal, b"".join(encode_record(RUN, run) for run in runs), key=len)


def encode_result(value: int) -> bytes:
    return b"R" + value.to_bytes(4, "little")


def build_conversion(records: bytes, samples: bytes, gain: int = 1) -> Exchange:
    return Exchange(CONVERT + b"\0" + records, encode_result(sum(samples) * gain))


def build_checksum_exchange(records: bytes) -> Exchange:
    datagram = CHECKSUM + b"\0" + records
    return Exchange(datagram, encode_result(compute_checksum(datagram)))


class TelemetryToy(Toy):
    """Samples past the table replace generated code. The protocol has no letter case."""

    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        code_length = choose_length(generator, variation, shortest=1, default=32, longest=900)
        code = TRAP_INSTRUCTION * code_length
        if Variation.FILLER in variation and code_length > 1 and generator.random() < 0.5:
            code = UNDEFINED_INSTRUCTION + code[2:]
        samples = generate_filler(generator, variation, TABLE_BYTES) + code
        mask, record_types = 0, [LITERAL]
        if Variation.ENCODING in variation:
            mask, record_types = generator.randrange(256), [LITERAL, RUN, DELTA]
        samples = bytes(sample ^ mask for sample in samples)
        records = []
        while samples:
            count = MAX_RECORD_BYTES
            if Variation.DUPLICATE_FIELD in variation:
                count = generator.randint(16, 100)
            records.append(encode_samples(generator.choice(record_types), samples[:count]))
            samples = samples[count:]
        if Variation.FIELD_ORDER in variation:
            records.insert(0, encode_record(COMMENT, generator.randbytes(generator.randint(0, 99))))
            gain_record = encode_record(GAIN, generator.randbytes(1))
            records.insert(generator.randint(0, len(records)), gain_record)
        return [Exchange(CONVERT + bytes([mask]) + b"".join(records))]

    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        exchanges = []
        for _ in range(choose_skewed(generator, range(1, 9))):
            samples = generator.randbytes(8 * choose_skewed(generator, range(1, 17)))
            records = encode_samples(choose_skewed(generator, [LITERAL, DELTA]), samples)
            gain = choose_skewed(generator, range(1, 50))
            if generator.random() < 0.1:
                exchanges.append(build_checksum_exchange(records))
            else:
                records += encode_record(GAIN, bytes([gain]))
                exchanges.append(build_conversion(records, samples, gain))
        return exchanges

    def build_near_misses(self, generator: Random) -> dict[str, list[Exchange]]:
        trigger_samples = b"A" * TABLE_BYTES + TRAP_INSTRUCTION * 32
        full_table = generator.randbytes(TABLE_BYTES)
        trap_table = TRAP_INSTRUCTION * TABLE_BYTES
        return {
            "full table": [build_conversion(encode_samples(LITERAL, full_table), full_table)],
            "table of trap bytes": [build_conversion(encode_samples(RUN, trap_table), trap_table)],
            "trigger in a safe record": [
                build_conversion(encode_record(COMMENT, trigger_samples), b"")
            ],
            "trigger under a safe opcode": [
                build_checksum_exchange(encode_samples(LITERAL, trigger_samples))
            ],
        }


TOYS: list[Toy] = [
    TelemetryToy(
        name="telemetry",
        executable="telemetryd",
        patched_executable="telemetryd-patched",
        protocol="udp",
        framing="datagram",
        alert_type="code-execution",
        status_request=STATUS + b"\0",
    )
]
