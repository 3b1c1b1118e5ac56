"""Traffic for orders.jar: serialisation streams with the toy's own classes."""

import base64
import struct
from random import Random

from toys.services.barcodes.traffic import JAVA_OPTIONS, JAVA_PATH
from toys.services.interpreted import (
    InterpretedToy,
    build_attack,
    build_exchange,
    build_marker_token,
)
from toys.traffic import Exchange, Toy, Variation, choose_skewed, choose_skewed_key

# See chapter 6 of the Java Object Serialization Specification.
NULL, END_OF_BLOCK = b"\x70", b"\x78"
SERIALIZABLE, EXTERNALIZABLE, HAS_WRITE_METHOD = 0x02, 0x0C, 0x01


def encode_name(name: bytes) -> bytes:
    return struct.pack(">H", len(name)) + name


def encode_string(text: bytes) -> bytes:
    return b"\x74" + encode_name(text)


def describe_class(
    name: bytes,
    fields: list[bytes],
    parent: bytes = NULL,
    flags: int = SERIALIZABLE,
    version: int = 1,
) -> bytes:
    header = encode_name(name) + struct.pack(">QBH", version, flags, len(fields))
    return b"\x72" + header + b"".join(fields) + END_OF_BLOCK + parent


TOKEN_FIELD = b"L" + encode_name(b"token") + encode_string(b"Ljava/lang/String;")
ATTACHMENT_FIELD = b"L" + encode_name(b"attachment") + encode_string(b"Ljava/io/Serializable;")
ORDER_CLASS = describe_class(b"OrderServer$Order", [ATTACHMENT_FIELD, TOKEN_FIELD])


def encode_object(class_name: bytes, token: bytes) -> bytes:
    description = describe_class(b"OrderServer$" + class_name, [TOKEN_FIELD])
    return b"\x73" + description + encode_string(token)


def encode_order(token: bytes, attachment: bytes = NULL, is_refund: bool = False) -> bytes:
    description = describe_class(b"OrderServer$Refund", [], ORDER_CLASS)
    return b"\x73" + (description if is_refund else ORDER_CLASS) + attachment + encode_string(token)


def encode_list(items: list[bytes]) -> bytes:
    flags, count = SERIALIZABLE | HAS_WRITE_METHOD, struct.pack(">i", len(items))
    fields = [b"I" + encode_name(b"size")]
    description = describe_class(b"java.util.ArrayList", fields, NULL, flags, 0x7881D21D99C7619D)
    return b"\x73" + description + count + b"\x77\x04" + count + b"".join(items) + END_OF_BLOCK


def encode_external_marker() -> bytes:
    description = describe_class(b"OrderServer$ExternalMarker", [], flags=EXTERNALIZABLE)
    return b"\x73" + description + END_OF_BLOCK


def encode_stream(value: bytes) -> bytes:
    return base64.b64encode(b"\xac\xed\0\5" + value)


class OrdersToy(InterpretedToy):
    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        token = build_marker_token(generator, variation)
        value = encode_object(b"Marker", token)
        if Variation.ENCODING in variation:
            value = encode_object(b"ResolvedMarker", token)
            if Variation.MARKER not in variation and generator.random() < 0.5:
                value = encode_list([encode_string(token), encode_external_marker()])
        if Variation.DUPLICATE_FIELD in variation:
            value = encode_list([encode_object(b"Parcel", token), value])
        if Variation.FIELD_ORDER in variation:
            value = encode_order(token, value, is_refund=generator.random() < 0.5)
        return [build_attack(generator, variation, b"ORDER", encode_stream(value))]

    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        token = choose_skewed_key(generator, 40)
        verb = choose_skewed(generator, [b"ORDER", b"FILTERED", b"RESOLVED"])
        return [build_exchange(verb, encode_stream(encode_order(token)), b"OK " + token)]

    def build_near_misses(self, generator: Random) -> dict[str, list[Exchange]]:
        token = choose_skewed_key(generator, 40)
        parcel, marker = encode_object(b"Parcel", token), encode_object(b"Marker", token)
        refusal = b"ERROR InvalidClassException"
        streams = {
            "class with a callback that only computes": (b"ORDER", parcel, b"OK other"),
            "collection": (b"ORDER", encode_order(token, encode_list([parcel])), b"OK " + token),
            "subclass with an effect": (b"ORDER", encode_order(token, NULL, True), b"OK " + token),
            "marker as text": (b"ORDER", encode_string(b"OrderServer$Marker"), b"OK other"),
            "marker that a filter refuses": (b"FILTERED", marker, refusal),
            "marker that a list of denied classes refuses": (b"DENIED", marker, refusal),
            "marker that resolveClass refuses": (b"RESOLVED", marker, refusal),
        }
        return {
            "installed plug-in": [
                build_exchange(verb, b"OrderServer$StockReport", b"OK stock")
                for verb in (b"PLUGIN", b"CREATE")
            ],
            "marker that is no plug-in": [
                build_exchange(
                    b"PLUGIN", b"OrderServer$ExternalMarker", b"ERROR ClassCastException"
                )
            ],
        } | {
            name: [build_exchange(verb, encode_stream(value), result)]
            for name, (verb, value, result) in streams.items()
        }


TOYS: list[Toy] = [
    OrdersToy(
        name="orders",
        alert_type="class-loading",
        runtime_command=(str(JAVA_PATH), *JAVA_OPTIONS, "-XX:+UseSerialGC", "-jar"),
        executable="orders.jar",
    )
]
