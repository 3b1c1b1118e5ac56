"""Builds and interprets the traffic of toys/witness."""

from random import Random

from toys.freight.traffic import encode_frame
from toys.traffic import (
    Exchange,
    Session,
    Variation,
    choose_skewed,
    choose_skewed_key,
    choose_unmapped_address,
    split_exchange,
)

BUG_COUNT = 4096
BUG_FUNCTION_BYTES = 32
BUFFER_BYTES = 72
TARGET_BYTES = 8


def get_bug_index(site: str) -> int:
    """Return -1 for a site that is not in the toy's executable."""
    name, _, offset = site.partition("+")
    return int(offset, 16) // BUG_FUNCTION_BYTES % BUG_COUNT if name == "witnessd" else -1


def encode_copy_payload(bug_index: int, data: bytes) -> bytes:
    return b"B" + bug_index.to_bytes(2, "big") + data


def build_trigger_payload(generator: Random, bug_index: int) -> bytes:
    """The buffer starts with a frequent benign key. The control target is the last 8 bytes."""
    data = (choose_skewed_key(generator, 32) + generator.randbytes(BUFFER_BYTES))[:BUFFER_BYTES]
    target = choose_unmapped_address(generator, Variation.FILLER)
    return encode_copy_payload(bug_index, data + target)


def build_near_miss_payload(generator: Random, bug_index: int) -> bytes:
    """The longest legal copy. It ends with an address, as a trigger does."""
    data = generator.randbytes(BUFFER_BYTES - TARGET_BYTES)
    target = choose_unmapped_address(generator, Variation.FILLER)
    return encode_copy_payload(bug_index, data + target)


def build_session(payloads: list[bytes], description: str) -> Session:
    frames = map(encode_frame, payloads)
    return Session(tuple(Exchange(frame, frame) for frame in frames), description)


def build_benign_payload(generator: Random) -> bytes:
    bug_index = choose_skewed(generator, range(16))
    payloads = [
        b"E" + choose_skewed_key(generator, 32),
        encode_copy_payload(bug_index, choose_skewed_key(generator, 32)),
        build_near_miss_payload(generator, bug_index),
        b"E" + build_trigger_payload(generator, bug_index)[1:],
    ]
    return choose_skewed(generator, payloads)


def build_benign_session(generator: Random) -> Session:
    request_count = choose_skewed(generator, range(1, 5))
    return build_session([build_benign_payload(generator) for _ in range(request_count)], "benign")


def build_variant(generator: Random, bug_index: int) -> Session:
    """Vary the filler, target, length, earlier requests and segmentation."""
    payloads = [build_benign_payload(generator) for _ in range(generator.choice([0, 0, 1, 2]))]
    tail = generator.randbytes(generator.choice([0, 1, 40]))
    session = build_session([*payloads, build_trigger_payload(generator, bug_index) + tail], "")
    *exchanges, trigger = session.exchanges
    if generator.random() < 0.3:
        trigger = split_exchange(generator, trigger)
    return Session((*exchanges, trigger), "variant")
