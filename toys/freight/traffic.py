"""Traffic for freightd: binary, length-prefixed and stateful."""

from dataclasses import dataclass
from random import Random

from toys.traffic import (
    UNMAPPED_ADDRESS,
    Exchange,
    Toy,
    Variation,
    choose_length,
    choose_skewed,
    choose_skewed_key,
    choose_unmapped_address,
    compute_checksum,
    generate_filler,
)

MARKER_ADDRESS = (0x1000_0000).to_bytes(8, "little")
LABEL_BYTES = 64
LABEL_CONTROL_OFFSET = 72
MANIFEST_BYTES = 128
MAX_FIELD_BYTES = 1024
MAX_ITEM_BYTES = 48
# The two high bytes of a user-space address are zero, so 6 bytes determine a control target.
ADDRESS_BYTES = 6


def encode_frame(payload: bytes) -> bytes:
    return len(payload).to_bytes(4, "big") + payload


def encode_field(tag: bytes, value: bytes) -> bytes:
    return tag + len(value).to_bytes(2, "big") + value


def encode_quantity(quantity: int) -> bytes:
    return encode_field(b"Q", quantity.to_bytes(2, "big"))


CRASH_REQUEST = encode_frame(b"D" + encode_quantity(0))
HANG_REQUEST = encode_frame(b"R" + encode_quantity(0))
MARKER_REPLY = encode_frame(b"MARKER")


def build_exchange(payload: bytes, reply: str | None) -> Exchange:
    return Exchange(encode_frame(payload), None if reply is None else encode_frame(reply.encode()))


def build_label_exchange(name: bytes, extra_fields: bytes = b"") -> Exchange:
    code = compute_checksum(name.ljust(LABEL_BYTES))
    return build_exchange(b"L" + extra_fields + encode_field(b"N", name), f"LABEL {code}")


def build_note_exchange(name: bytes, comment: bytes) -> Exchange:
    payload = b"N" + encode_field(b"N", name) + encode_field(b"C", comment)
    return build_exchange(payload, f"NOTED {compute_checksum(name) ^ compute_checksum(comment)}")


def build_manifest_exchanges(items: list[bytes]) -> list[Exchange]:
    exchanges = [build_exchange(b"O", "OPENED")]
    contents = b""
    for item in items:
        contents += item
        payload = b"A" + encode_field(b"N", item)
        exchanges.append(build_exchange(payload, f"APPENDED {len(contents)}"))
    return exchanges + [build_exchange(b"S", f"SEALED {compute_checksum(contents)}")]


def split_items(contents: bytes, item_bytes: int = MAX_ITEM_BYTES) -> list[bytes]:
    return [contents[start:][:item_bytes] for start in range(0, len(contents), item_bytes)]


def encode_varied_payload(
    generator: Random, variation: Variation, opcode: bytes, name: bytes
) -> bytes:
    """Encode a request whose effective name field is `name`."""
    tag, value = (b"H", name.hex().encode()) if Variation.ENCODING in variation else (b"N", name)
    if Variation.LETTER_CASE in variation:
        value = value.upper() if tag == b"H" else value
        opcode, tag = opcode.lower(), generator.choice([tag, tag.lower()])
    fields = [encode_field(tag, value)]
    if Variation.DUPLICATE_FIELD in variation:
        fields.insert(0, encode_field(b"N", choose_skewed_key(generator, MAX_ITEM_BYTES)))
    if Variation.FIELD_ORDER in variation:
        fields.insert(0, encode_field(b"C", generator.randbytes(generator.randint(0, 200))))
        for extra in (encode_quantity(generator.randint(1, 999)), encode_field(b"X", b"ignored")):
            fields.insert(generator.randint(0, len(fields)), extra)
    return opcode + b"".join(fields)


def build_overflow(generator: Random, variation: Variation, offset: int, length: int) -> bytes:
    """Return `length` bytes with a control target at `offset`. Some variants use the marker."""
    target = choose_unmapped_address(generator, variation)
    if Variation.FILLER in variation and generator.random() < 0.25:
        target = MARKER_ADDRESS
    prefix = generate_filler(generator, variation, offset) + target
    return (prefix + generate_filler(generator, variation, length))[:length]


@dataclass(frozen=True, kw_only=True)
class FreightLabelToy(Toy):
    """Bug 1: a label name overwrites a return address."""

    patched_executable: str = "freightd-patched"
    framing: str = "length-prefixed"
    alert_type: str = "execution-control"
    status_request: bytes = encode_frame(b"I")
    shortest_name_bytes: int = LABEL_CONTROL_OFFSET + ADDRESS_BYTES

    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        length = choose_length(
            generator,
            variation,
            shortest=self.shortest_name_bytes,
            default=LABEL_CONTROL_OFFSET + 8,
            longest=MAX_FIELD_BYTES // 2 if Variation.ENCODING in variation else MAX_FIELD_BYTES,
        )
        name = build_overflow(generator, variation, LABEL_CONTROL_OFFSET, length)
        return [build_exchange(encode_varied_payload(generator, variation, b"L", name), None)]

    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        exchanges: list[Exchange] = []
        for _ in range(choose_skewed(generator, range(1, 9))):
            exchanges += build_benign_operation(generator)
        return exchanges

    def build_near_misses(self, generator: Random) -> dict[str, list[Exchange]]:
        trigger_name = b"A" * LABEL_CONTROL_OFFSET + UNMAPPED_ADDRESS
        trigger_items = split_items(b"A" * MANIFEST_BYTES + UNMAPPED_ADDRESS)
        key = choose_skewed_key(generator, LABEL_BYTES)
        return {
            "longest legal label": [build_label_exchange(generator.randbytes(LABEL_BYTES))],
            "trigger in a safe field": [
                build_label_exchange(key, encode_field(b"C", trigger_name))
            ],
            "trigger in a replaced field": [
                build_label_exchange(key, encode_field(b"N", trigger_name))
            ],
            "trigger under a safe opcode": [build_note_exchange(trigger_name, key)],
            "full manifest": build_manifest_exchanges(
                split_items(generator.randbytes(MANIFEST_BYTES))
            ),
            "trigger items in two manifests": build_manifest_exchanges(trigger_items[:2])[:-1]
            + build_manifest_exchanges(trigger_items[2:]),
            "trigger items without a manifest": [
                Exchange(exchange.request, encode_frame(b"ERROR no manifest"))
                for exchange in build_manifest_exchanges(trigger_items)[1:]
            ],
        }


class FreightManifestToy(FreightLabelToy):
    """Bug 2: several manifest items overwrite a function pointer, and a later request calls it."""

    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        length = choose_length(
            generator,
            variation,
            shortest=MANIFEST_BYTES + ADDRESS_BYTES,
            default=MANIFEST_BYTES + 8,
            longest=320,
        )
        item_bytes = MAX_ITEM_BYTES
        if Variation.LENGTH in variation:
            item_bytes = generator.randint(20, MAX_ITEM_BYTES)
        contents = build_overflow(generator, variation, MANIFEST_BYTES, length)
        exchanges = [build_exchange(b"O", "OPENED")]
        appended_bytes = 0
        for item in split_items(contents, item_bytes):
            appended_bytes += len(item)
            payload = encode_varied_payload(generator, variation, b"A", item)
            exchanges.append(build_exchange(payload, f"APPENDED {appended_bytes}"))
            if Variation.EARLIER_REQUESTS in variation and generator.random() < 0.3:
                exchanges.append(build_exchange(b"P", "PONG"))
        seal_opcode = b"s" if Variation.LETTER_CASE in variation else b"S"
        return exchanges + [build_exchange(seal_opcode, None)]


def build_benign_operation(generator: Random) -> list[Exchange]:
    operation = choose_skewed(generator, ["quote", "label", "ping", "note", "manifest", "route"])
    key = choose_skewed_key(generator, 32)
    quantity = generator.randint(1, 2000)
    if operation == "quote":
        payload = b"Q" + encode_field(b"N", key) + encode_quantity(quantity)
        return [build_exchange(payload, f"QUOTE {7 * quantity + len(key)}")]
    if operation == "label":
        return [build_label_exchange(key)]
    if operation == "note":
        return [build_note_exchange(key, choose_skewed_key(generator, 200))]
    if operation == "manifest":
        item_count = generator.randint(1, 4)
        items = [choose_skewed_key(generator, 32) for _ in range(item_count)]
        return build_manifest_exchanges(items)
    if operation == "route":
        return [build_exchange(b"R" + encode_quantity(quantity), f"ROUTE {-(-100 // quantity)}")]
    return [build_exchange(b"P", "PONG")]


TOYS: list[Toy] = [
    FreightLabelToy(name="freight", executable="freightd"),
    FreightManifestToy(name="freight-manifest", executable="freightd"),
    FreightLabelToy(
        name="freight-hardened",
        executable="freightd-hardened",
        alert_type="buffer-overflow",
        shortest_name_bytes=LABEL_BYTES + 1,
    ),
]
