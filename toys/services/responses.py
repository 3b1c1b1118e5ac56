"""JSON responses whose last headers are Content-Type and Content-Length, as in jsoncpp.h."""

from collections.abc import Mapping

from toys.services.web import encode_compact_json


def encode_response(
    status: bytes, fields: Mapping[str, object], headers: bytes = b"", body_suffix: bytes = b"\n"
) -> bytes:
    body = encode_compact_json(fields) + body_suffix
    headers += b"Content-Type: application/json\r\nContent-Length: %d\r\n" % len(body)
    return b"HTTP/1.1 %b\r\n%b\r\n%b" % (status, headers, body)
