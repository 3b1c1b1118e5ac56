"""Traffic for sorterd: stateful binary messages with a fixed little-endian header."""

import struct
from random import Random

from toys.traffic import Exchange, Toy, Variation, choose_length, choose_skewed, generate_filler

MAX_TABLE_BYTES = 1000
WRITE, COMPILE, ROUTE, SUM, STATUS = range(1, 6)
REPLY = 0x80
TRAP_INSTRUCTION = b"\xcc"  # int3
# Table lengths for which the routine jumps to table index length % 256.
FAULTY_LENGTHS = [length for length in range(256, MAX_TABLE_BYTES + 1) if length % 256 < 128]
TRIGGER_LENGTH = 300
COMMON_LENGTHS = [100, 64, 24, 200, 10, 128, 90, 400, 500, 1000]


def encode_message(
    message_type: int, argument: int = 0, payload: bytes = b"", wide: bool = False, bias: int = 0
) -> bytes:
    return struct.pack("<BBHHH", message_type, wide, bias, argument, len(payload)) + payload


def build_exchange(request: bytes, result: int) -> Exchange:
    return Exchange(request, encode_message(request[0] | REPLY, 0, struct.pack("<i", result)))


def build_write(entries: bytes, offset: int = 0, wide: bool = False, bias: int = 0) -> Exchange:
    values = ((entry - bias) % 256 for entry in entries)
    payload = b"".join(value.to_bytes(2 if wide else 1, "little") for value in values)
    return build_exchange(encode_message(WRITE, offset, payload, wide, bias), len(entries))


def build_compile(length: int) -> Exchange:
    return build_exchange(encode_message(COMPILE, length), length)


def build_route(table: bytes, index: int = 0) -> Exchange:
    return build_exchange(encode_message(ROUTE, index), table[index])


def build_sum(payload: bytes) -> Exchange:
    return build_exchange(encode_message(SUM, 0, payload), sum(payload))


def build_trap_table(generator: Random, variation: Variation, length: int) -> bytes:
    return generate_filler(generator, variation, length % 256).ljust(length, TRAP_INSTRUCTION)


class SorterToy(Toy):
    """ROUTE executes table entries after COMPILE of a faulty length. There is no letter case."""

    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        default, longest = FAULTY_LENGTHS.index(TRIGGER_LENGTH), len(FAULTY_LENGTHS) - 1
        length = FAULTY_LENGTHS[
            choose_length(generator, variation, shortest=0, default=default, longest=longest)
        ]
        table = build_trap_table(generator, variation, length)
        # Entries past `length` are written but not compiled.
        table += generate_filler(generator, variation, 8)
        is_reordered = Variation.FIELD_ORDER in variation
        chunk_length = generator.randint(60, 200) if is_reordered else len(table)
        exchanges = []
        for offset in range(0, len(table), chunk_length):
            wide, bias = False, 0
            if Variation.ENCODING in variation:
                wide, bias = generator.random() < 0.5, generator.randrange(256)
            exchanges.append(build_write(table[offset : offset + chunk_length], offset, wide, bias))
        generator.shuffle(exchanges)
        if Variation.DUPLICATE_FIELD in variation:
            exchanges = [build_write(generator.randbytes(100)), build_compile(100), *exchanges]
        index = generator.randrange(length) if Variation.FILLER in variation else 0
        return [*exchanges, build_compile(length), Exchange(encode_message(ROUTE, index))]

    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        length = choose_skewed(generator, COMMON_LENGTHS)
        table = bytes(choose_skewed(generator, range(1, 240)) for _ in range(length))
        exchanges = [build_write(table, wide=generator.random() < 0.2), build_compile(length)]
        for _ in range(choose_skewed(generator, range(1, 13))):
            exchanges.append(build_route(table, choose_skewed(generator, range(length))))
        if generator.random() < 0.1:
            exchanges.append(build_sum(table))
        return exchanges

    def build_near_misses(self, generator: Random) -> dict[str, list[Exchange]]:
        table = build_trap_table(generator, Variation.NONE, TRIGGER_LENGTH)
        write, faulty_compile, _ = self.build_attack_exchanges(generator, Variation.NONE)
        route = build_route(table)
        near_misses = {
            f"trap table with legal length {length}": [write, build_compile(length), route]
            for length in (255, 384, MAX_TABLE_BYTES)
        }
        return near_misses | {
            "trigger under a safe type": [build_sum(table)],
            "trigger without ROUTE": [write, faulty_compile],
            "trigger recompiled before ROUTE": [write, faulty_compile, build_compile(200), route],
        }


TOYS: list[Toy] = [
    SorterToy(
        name="sorter",
        executable="sorterd",
        patched_executable="sorterd-patched",
        framing="stream",
        alert_type="code-execution",
        status_request=encode_message(STATUS),
    )
]
