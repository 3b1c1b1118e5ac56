"""Traffic for customsd: stateless blocks of text headers, with optional base64 values."""

from base64 import b64encode
from random import Random

from toys.traffic import (
    Exchange,
    Toy,
    Variation,
    choose_length,
    choose_skewed,
    choose_skewed_key,
    choose_unmapped_address,
    compute_checksum,
    generate_filler,
    generate_text,
    vary_case,
)

REFERENCE_BYTES = 48
MAX_VALUE_BYTES = 300


def encode_header(name: bytes, value: bytes, use_base64: bool = False) -> bytes:
    return name + (b":: " + b64encode(value) if use_base64 else b": " + value) + b"\n"


def build_declaration(
    reference: bytes,
    goods: bytes = b"bolts",
    value: int = 100,
    tariff: bytes = b"standard",
    use_base64: bool = False,
    first_header: bytes = b"",
) -> Exchange:
    headers = first_header + encode_header(b"Reference", reference, use_base64)
    headers += b"Value: %d\nTariff: %b\n" % (value, tariff)
    headers += encode_header(b"Goods", goods, use_base64)
    duty = value // (20 if tariff == b"reduced" else 5)
    checksums = compute_checksum(reference.ljust(REFERENCE_BYTES, b"\0")), compute_checksum(goods)
    return Exchange(b"DECLARE\n%b\n" % headers, b"DUTY %d %x %x\n" % (duty, *checksums))


def build_lookup(reference: bytes) -> Exchange:
    request = b"LOOKUP\n%b\n" % encode_header(b"Reference", reference)
    return Exchange(request, b"RECORD %d\n" % compute_checksum(reference))


def build_oversized_reference(generator: Random, variation: Variation) -> bytes:
    reference = generate_filler(generator, variation, REFERENCE_BYTES)
    reference += choose_unmapped_address(generator, variation)
    longest = MAX_VALUE_BYTES - len(reference)
    suffix_length = choose_length(generator, variation, shortest=0, default=8, longest=longest)
    reference += generate_filler(generator, variation, suffix_length)
    if Variation.ENCODING in variation:
        return reference
    # A plain value has no newline, and starts with neither whitespace nor a colon.
    return b"A" + reference[1:].replace(b"\n", b"A")


class CustomsToy(Toy):
    """A long DECLARE reference replaces a function pointer in a heap object."""

    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        reference = build_oversized_reference(generator, variation)
        headers = [(b"Reference", reference), (b"Value", b"100"), (b"Goods", b"bolts")]
        if Variation.FIELD_ORDER in variation:
            headers += [(b"Tariff", b"reduced"), (b"Broker", choose_skewed_key(generator, 60))]
            generator.shuffle(headers)
        if Variation.DUPLICATE_FIELD in variation:
            headers.insert(0, (b"Reference", choose_skewed_key(generator, REFERENCE_BYTES)))
        request = vary_case(generator, variation, b"DECLARE\n")
        for name, value in headers:
            name = vary_case(generator, variation, name)
            request += encode_header(name, value, Variation.ENCODING in variation)
        return [Exchange(request + b"\n")]

    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        exchanges = []
        for _ in range(choose_skewed(generator, range(1, 9))):
            reference = choose_skewed_key(generator, 32)
            if generator.random() < 0.4:
                exchanges.append(build_lookup(reference))
                continue
            word_count = choose_skewed(generator, range(1, 16))
            goods = b" ".join(choose_skewed_key(generator, 12) for _ in range(word_count))
            value = choose_skewed(generator, range(10, 100_000))
            tariff = choose_skewed(generator, [b"standard", b"reduced"])
            use_base64 = generator.random() < 0.15
            exchanges.append(build_declaration(reference, goods, value, tariff, use_base64))
        return exchanges

    def build_near_misses(self, generator: Random) -> dict[str, list[Exchange]]:
        oversized = build_oversized_reference(generator, Variation.NONE)
        longest = generate_text(generator, REFERENCE_BYTES)
        return {
            "longest legal reference": [build_declaration(longest)],
            "longest legal reference in base64": [build_declaration(longest, use_base64=True)],
            "trigger in a safe header": [build_declaration(b"A", goods=oversized)],
            "trigger under a safe verb": [build_lookup(oversized)],
            "trigger replaced by a later header": [
                build_declaration(b"A", first_header=encode_header(b"Reference", oversized))
            ],
        }


TOYS: list[Toy] = [
    CustomsToy(
        name="customs",
        executable="customsd",
        patched_executable="customsd-patched",
        framing="stream",
        alert_type="execution-control",
        status_request=b"STATUS\n\n",
    )
]
