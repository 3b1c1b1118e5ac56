"""The HTTP responses of json.h."""

from collections.abc import Mapping

from toys.services.web import encode_compact_json


def encode_response(status: bytes, fields: Mapping[str, object], headers: bytes = b"") -> bytes:
    body = encode_compact_json(fields) + b"\n"
    headers += b"Content-Type: application/json\r\nContent-Length: %d\r\n" % len(body)
    return b"HTTP/1.1 %b\r\n%b\r\n%b" % (status, headers, body)
