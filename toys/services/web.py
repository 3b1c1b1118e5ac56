"""HTTP and JSON encodings shared by the traffic modules."""

import json
import zlib
from collections.abc import Mapping, Sequence
from random import Random

from toys.traffic import Variable, Variation, choose_skewed, vary_case

STATUS_REQUEST = b"GET /status HTTP/1.1\r\nHost: depot.test\r\n\r\n"
JSON_CONTENT_TYPE = (b"Content-Type", b"application/json")
DATE = Variable(b"{{date}}", b"\r")
CREDENTIALS = {"user": "dispatcher", "password": "toy-password"}
USER_AGENTS = [b"tms-gateway/7.3", b"python-requests/2.28.1", b"okhttp/4.10.0", b"curl/7.88.1"]


def encode_post(
    generator: Random,
    variation: Variation,
    path: bytes,
    body: bytes,
    extra_headers: Sequence[tuple[bytes, bytes]],
) -> bytes:
    """Vary the headers' order and letter case; Variation.ENCODING sometimes chunks the body."""
    headers = [(b"Host", b"depot.test"), *extra_headers]
    if Variation.ENCODING in variation and generator.random() < 0.25:
        headers.append((b"Transfer-Encoding", b"chunked"))
        has_placeholder = b"{{" in body  # It must stay in one piece.
        size = len(body) if has_placeholder else generator.randint(16, 200)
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


def encode_json_post(
    generator: Random,
    variation: Variation,
    path: bytes,
    fields: Mapping[str, object],
    *extra_headers: tuple[bytes, bytes],
) -> bytes:
    body = encode_json(generator, variation, fields)
    return encode_post(generator, variation, path, body, [JSON_CONTENT_TYPE, *extra_headers])


def encode_compact_json(fields: Mapping[str, object]) -> bytes:
    return json.dumps(fields, sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()


def compress_gzip(data: bytes, level: int = zlib.Z_DEFAULT_COMPRESSION) -> bytes:
    return zlib.compress(data, level, wbits=16 + zlib.MAX_WBITS)


def encode_json_response(
    fields: Mapping[str, object],
    status: bytes = b"200 OK",
    extra_headers: Sequence[bytes] = (),
    uses_gzip: bool = False,
) -> bytes:
    """Return the response of a service on json_server.h, which sorts its headers."""
    body = encode_compact_json(fields)
    headers = [b"Content-Type: application/json", b"Keep-Alive: timeout=120, max=1000000"]
    if uses_gzip:
        body = compress_gzip(body)
        headers.append(b"Content-Encoding: gzip")
    headers += [b"Content-Length: %d" % len(body), *extra_headers]
    return b"\r\n".join([b"HTTP/1.1 " + status, *sorted(headers), b"", body])
