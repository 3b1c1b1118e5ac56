"""HTTP and JSON encodings shared by the traffic modules."""

import json
from collections.abc import Mapping, Sequence
from random import Random

from toys.traffic import Variation, choose_skewed, vary_case

STATUS_REQUEST = b"GET /status HTTP/1.1\r\nHost: depot.test\r\n\r\n"
JSON_CONTENT_TYPE = (b"Content-Type", b"application/json")
USER_AGENTS = [b"tms-gateway/7.3", b"python-requests/2.28.1", b"okhttp/4.10.0", b"curl/7.88.1"]


def encode_post(
    generator: Random,
    variation: Variation,
    path: bytes,
    body: bytes,
    extra_headers: Sequence[tuple[bytes, bytes]] = (JSON_CONTENT_TYPE,),
) -> bytes:
    """Vary the headers' order and letter case; Variation.ENCODING sometimes chunks the body."""
    headers = [(b"Host", b"depot.test"), *extra_headers]
    if Variation.ENCODING in variation and generator.random() < 0.25:
        headers.append((b"Transfer-Encoding", b"chunked"))
        size = generator.randint(16, 200)
        chunks = [body[start : start + size] for start in range(0, len(body), size)]
        body = b"".join(b"%x\r\n%b\r\n" % (len(chunk), chunk) for chunk in [*chunks, b""])
    else:
        headers.append((b"Content-Length", b"%d" % len(body)))
    if Variation.FIELD_ORDER in variation:
        headers.append((b"User-Agent", choose_skewed(generator, USER_AGENTS)))
        if generator.random() < 0.5:
            headers.append((b"X-Request-Id", generator.randbytes(12).hex().encode()))
        generator.shuffle(headers)
    lines = [b"%b: %b\r\n" % (vary_case(generator, variation, key), text) for key, text in headers]
    return b"POST %b HTTP/1.1\r\n%b\r\n%b" % (path, b"".join(lines), body)


def encode_json(generator: Random, variation: Variation, fields: Mapping[str, object]) -> bytes:
    """Vary order, white space and escapes. A duplicate of the first key is overridden by it."""
    pairs = list(fields.items())
    if Variation.FIELD_ORDER in variation:
        generator.shuffle(pairs)
    if Variation.DUPLICATE_FIELD in variation:
        pairs.insert(0, (next(iter(fields)), None))
    is_reencoded = Variation.ENCODING in variation
    space = generator.choice(["", " ", "\n  "]) if is_reencoded else ""
    escaped_share = generator.choice([0, 0.1, 1]) if is_reencoded else 0

    def encode_value(value: object) -> str:
        if not (escaped_share and isinstance(value, str) and value.isalnum()):
            return json.dumps(value, ensure_ascii=is_reencoded)
        escaped = (f"\\u{ord(c):04x}" if generator.random() < escaped_share else c for c in value)
        return f'"{"".join(escaped)}"'

    members = (f'{space}"{key}":{space[-1:]}{encode_value(value)}' for key, value in pairs)
    return ("{" + ",".join(members) + "}").encode()


def encode_json_response(
    fields: Mapping[str, object], status: bytes = b"200 OK", last_header: bytes = b""
) -> bytes:
    """Return the response of a service on json_server.h."""
    body = json.dumps(fields, sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()
    return (
        b"HTTP/1.1 %b\r\nContent-Length: %d\r\nContent-Type: application/json\r\n"
        b"Keep-Alive: timeout=120, max=1000000\r\n%b\r\n%b" % (status, len(body), last_header, body)
    )
