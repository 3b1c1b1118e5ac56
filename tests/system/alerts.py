"""An encoder for alert files, written from docs/alerts.md."""

import struct

EXECUTION_CONTROL, CODE_EXECUTION, FUNCTION_ARGUMENT, BUFFER_OVERFLOW = range(1, 5)


def encode_alert(service, messages, location, alert_type=EXECUTION_CONTROL):
    """location is (message_index, offset, length)."""
    header = b"TSCA" + bytes([1, alert_type, len(service)]) + service.encode()
    body = b"".join(struct.pack(">I", len(message)) + message for message in messages)
    return header + struct.pack(">IIII", *location, len(messages)) + body
