"""An encoder for alert files, written from src/alert/alert.h and src/common/replay_script.h."""

import struct
from typing import NamedTuple

EXECUTION_CONTROL, CODE_EXECUTION, FUNCTION_ARGUMENT, BUFFER_OVERFLOW = range(1, 5)
FILE_WRITE, LIBRARY_LOAD, CLASS_LOADING, SCRIPT_INJECTION = range(5, 9)
FIELD_EXTENT = 3


class Route(NamedTuple):
    connection_index: int = 0
    listener_index: int = 0
    closes_connection: bool = False
    login_number: int = 0


class Binding(NamedTuple):
    """Binds bytes of a message to a whole text field of a reply."""

    message_index: int
    offset: int
    length: int
    source_message_index: int
    field_number: int


def encode_layout(routes, bindings):
    if not routes and not bindings:
        return b""
    parts = [struct.pack(">H", len(routes)), *map(bytes, routes), struct.pack(">H", len(bindings))]
    parts += [struct.pack(">HIHHH6xB2x", *binding, FIELD_EXTENT) for binding in bindings]
    return b"".join(parts)


def encode_alert(service, messages, location, alert_type=EXECUTION_CONTROL, layout=b""):
    """location is (message_index, offset, length)."""
    version = 4 if alert_type >= FILE_WRITE else 2 if layout else 1
    if version == 4:  # One connection, without TLS parameters.
        layout = (layout or bytes(4)) + bytes(2)
    header = b"TSCA" + bytes([version, alert_type, len(service)]) + service.encode()
    body = b"".join(struct.pack(">I", len(message)) + message for message in messages)
    return header + struct.pack(">IIII", *location, len(messages)) + body + layout
