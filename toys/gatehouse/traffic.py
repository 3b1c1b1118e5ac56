"""Traffic for gatehoused: stateless key=value datagrams with backslash escapes."""

from random import Random

from toys.traffic import (
    Exchange,
    Toy,
    Variation,
    choose_length,
    choose_skewed,
    choose_skewed_key,
    generate_text,
    generate_text_filler,
    vary_case,
)

LABEL_BYTES = 32
MAX_VALUE_BYTES = 120
COUNTRIES = [b"NL", b"D", b"B", b"PL", b"FIN"]
# A relative path, used without a PATH search. Neither it nor a prefix of it names a program.
TOKEN_PREFIX = b"_toy_marker_"


def escape_value(generator: Random, value: bytes, escaped_share: float) -> bytes:
    templates = [b"\\x%02x", b"\\%03o"]
    return b"".join(
        generator.choice(templates) % byte if generator.random() < escaped_share else bytes([byte])
        for byte in value
    )


def build_announcement(plate: bytes, country: bytes = b"NL", fields: bytes = b"") -> Exchange:
    """`fields`, if not empty, is sent instead of the plain plate field."""
    request = b"op=announce country=%b %b" % (country, fields or b"plate=" + plate)
    return Exchange(request, b"announced %b-%b\n" % (country, plate))


def build_weighing(plate: bytes, weight: int) -> Exchange:
    request = b"op=weigh plate=%b weight=%d" % (plate, weight)
    return Exchange(request, b"weighed %b %d kg\n" % (plate, weight))


def build_oversized_plate(generator: Random, variation: Variation, country: bytes) -> bytes:
    filler = generate_text_filler(generator, variation, LABEL_BYTES - len(country) - 1)
    longest = MAX_VALUE_BYTES - len(filler)
    token_length = choose_length(generator, variation, shortest=1, default=20, longest=longest)
    token = TOKEN_PREFIX + generate_text_filler(generator, variation, token_length)
    return filler + token[:token_length]


class GatehouseToy(Toy):
    """The end of a long plate becomes the path of the program that `announce` runs."""

    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        country = generator.choice(COUNTRIES) if Variation.FILLER in variation else b"NL"
        plate = build_oversized_plate(generator, variation, country)
        fields = [
            (b"op", vary_case(generator, variation, b"announce")),
            (b"country", country),
            (b"plate", plate),
        ]
        if Variation.FIELD_ORDER in variation:
            fields += [(b"weight", b"0x4e20"), (b"driver", choose_skewed_key(generator, 40))]
            generator.shuffle(fields)
        if Variation.DUPLICATE_FIELD in variation:
            fields = [(b"op", b"weigh"), (b"plate", choose_skewed_key(generator, 10)), *fields]
        escaped_share = generator.uniform(0.1, 1.0) if Variation.ENCODING in variation else 0.0
        encoded_fields = []
        for key, value in fields:
            key = vary_case(generator, variation, key)
            encoded_fields.append(key + b"=" + escape_value(generator, value, escaped_share))
        return [Exchange(b" ".join(encoded_fields))]

    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        plate = choose_skewed_key(generator, 12)
        weighing_count = choose_skewed(generator, range(1, 7))
        exchanges = [
            build_weighing(plate, generator.randint(900, 44_000)) for _ in range(weighing_count)
        ]
        if generator.random() < 0.5:
            driver = escape_value(generator, choose_skewed_key(generator, 30), 0.05)
            fields = b"plate=%b driver=%b" % (plate, driver)
            exchanges.append(build_announcement(plate, choose_skewed(generator, COUNTRIES), fields))
        return exchanges

    def build_near_misses(self, generator: Random) -> dict[str, list[Exchange]]:
        oversized = build_oversized_plate(generator, Variation.NONE, b"NL")
        longest = generate_text(generator, LABEL_BYTES - len(b"NL-\0"))
        escaped_field = b"plate=" + escape_value(generator, longest, 1.0)
        return {
            "longest legal plate": [build_announcement(longest)],
            "longest legal plate, escaped": [build_announcement(longest, fields=escaped_field)],
            "longer plate with a shorter country": [build_announcement(longest + b"A", b"D")],
            "token as an ordinary argument": [build_announcement(TOKEN_PREFIX + b"A" * 8)],
            "trigger in a safe field": [
                build_announcement(b"A", fields=b"plate=A driver=" + oversized)
            ],
            "trigger replaced by a later field": [
                build_announcement(b"A", fields=b"plate=%b plate=A" % oversized)
            ],
            "trigger under a safe operation": [build_weighing(oversized, 1000)],
        }


TOYS: list[Toy] = [
    GatehouseToy(
        name="gatehouse",
        executable="gatehoused",
        patched_executable="gatehoused-patched",
        protocol="udp",
        framing="datagram",
        alert_type="function-argument",
        status_request=b"op=status",
    )
]
