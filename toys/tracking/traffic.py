"""Traffic for trackingd: HTTP/1.1 with percent-decoding."""

from dataclasses import dataclass
from random import Random
from urllib.parse import quote_plus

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
    generate_text,
    generate_text_filler,
    vary_case,
)

PARCEL_BYTES = 96
CONTROL_OFFSET = 104
DEFAULT_HEADERS = b"Host: tracking.test\r\n"
USER_AGENTS = [b"depot-scanner/4.2", b"dispatch-console/1.9 (linux)", b"route-planner/12"]


def encode_get(path: bytes, form: bytes, headers: bytes = DEFAULT_HEADERS) -> bytes:
    return b"GET %b?%b HTTP/1.1\r\n%b\r\n" % (path, form, headers)


def encode_post(path: bytes, form: bytes, headers: bytes = DEFAULT_HEADERS) -> bytes:
    return b"POST %b HTTP/1.1\r\n%bContent-Length: %d\r\n\r\n%b" % (path, headers, len(form), form)


def encode_value(value: bytes) -> bytes:
    return quote_plus(value).encode()


def encode_response(keyword: bytes, value: bytes) -> bytes:
    body = b"%b %08x\n" % (keyword, compute_checksum(value))
    return b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)


def encode_varied_value(generator: Random, variation: Variation, value: bytes) -> bytes:
    """With Variation.ENCODING, also escape a random share of the bytes that need no escape."""
    if Variation.ENCODING not in variation:
        return encode_value(value)
    escaped_share = generator.choice([0.1, 0.5, 1.0])
    return b"".join(
        vary_case(generator, variation, b"%%%02x" % byte)
        if generator.random() < escaped_share
        else encode_value(bytes([byte]))
        for byte in value
    )


@dataclass(frozen=True, kw_only=True)
class TrackingToy(Toy):
    """The decoded `parcel` parameter overwrites a return address, or the stack canary."""

    patched_executable: str = "trackingd-patched"
    framing: str = "http"
    status_request: bytes = encode_get(b"/status", b"")

    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        length = choose_length(
            generator,
            variation,
            shortest=CONTROL_OFFSET + 6,
            default=CONTROL_OFFSET + 8,
            longest=1000,
        )
        parcel = generate_text_filler(generator, variation, CONTROL_OFFSET)
        parcel += choose_unmapped_address(generator, variation)
        parcel += generate_text_filler(generator, variation, length)
        encoded_parcel = encode_varied_value(generator, variation, parcel[:length])
        pairs = [vary_case(generator, variation, b"parcel=") + encoded_parcel]
        headers = vary_case(generator, variation, DEFAULT_HEADERS)
        if Variation.DUPLICATE_FIELD in variation:
            pairs.insert(0, b"parcel=" + choose_skewed_key(generator, 24))
        if Variation.FIELD_ORDER in variation:
            pairs.insert(0, b"depot=" + generate_text(generator, generator.randint(0, 60)))
            pairs.insert(generator.randint(0, len(pairs)), b"language=en")
            headers = b"User-Agent: %b\r\n%b" % (generator.choice(USER_AGENTS), headers)
        use_body = Variation.ENCODING in variation and generator.random() < 0.5
        encode_request = encode_post if use_body else encode_get
        return [Exchange(encode_request(b"/track", b"&".join(pairs), headers))]

    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        headers = DEFAULT_HEADERS + b"User-Agent: %b\r\n" % choose_skewed(generator, USER_AGENTS)
        exchanges = []
        for _ in range(choose_skewed(generator, range(1, 9))):
            encode_request = encode_post if generator.random() < 0.15 else encode_get
            value = choose_skewed_key(generator, 24)
            if generator.random() < 0.8:
                request = encode_request(b"/track", b"parcel=" + value, headers)
                exchanges.append(Exchange(request, encode_response(b"parcel", value)))
            else:
                value += b" & " + choose_skewed_key(generator, 120)
                request = encode_request(b"/search", b"text=" + encode_value(value), headers)
                exchanges.append(Exchange(request, encode_response(b"search", value)))
        return exchanges

    def build_near_misses(self, generator: Random) -> dict[str, list[Exchange]]:
        trigger_value = b"A" * CONTROL_OFFSET + UNMAPPED_ADDRESS
        trigger_pair = b"parcel=" + encode_value(trigger_value)
        longest_value = generator.randbytes(PARCEL_BYTES)
        key = choose_skewed_key(generator, 24)

        def build_lookup(
            value: bytes, form_prefix: bytes = b"", extra_header: bytes = b""
        ) -> list[Exchange]:
            form = form_prefix + b"parcel=" + encode_value(value)
            request = encode_get(b"/track", form, DEFAULT_HEADERS + extra_header)
            return [Exchange(request, encode_response(b"parcel", value))]

        search = encode_get(b"/search", trigger_pair + b"&text=" + encode_value(trigger_value))
        return {
            "longest legal parcel": build_lookup(b"A" * PARCEL_BYTES),
            "legal parcel with a long encoding": build_lookup(longest_value),
            "trigger in a replaced parameter": build_lookup(key, trigger_pair + b"&"),
            "trigger in a safe parameter": build_lookup(key, b"old" + trigger_pair + b"&"),
            "trigger in a header": build_lookup(key, b"", b"Referer: /track?%b\r\n" % trigger_pair),
            "trigger under a safe path": [
                Exchange(search, encode_response(b"search", trigger_value))
            ],
        }


TOYS: list[Toy] = [
    TrackingToy(name="tracking", executable="trackingd", alert_type="execution-control"),
    TrackingToy(
        name="tracking-hardened", executable="trackingd-hardened", alert_type="buffer-overflow"
    ),
]
