"""A control socket that answers `fleet_answers` for an invented fleet."""

import json
import os
import socketserver
import struct
import threading

UNREACHABLE, ANSWERED = 1, 2
PAGE_HOST_COUNT = 1000


def encode_varint(number):
    if number < 128:
        return bytes([number])
    return bytes([number & 127 | 128]) + encode_varint(number >> 7)


def encode_message(*fields):
    """Each field is a Protobuf field number and an integer, a text or bytes."""
    parts = []
    for number, value in fields:
        value = value.encode() if isinstance(value, str) else value
        if isinstance(value, bytes):
            parts += [encode_varint(number << 3 | 2), encode_varint(len(value)), value]
        else:
            parts += [encode_varint(number << 3), encode_varint(value)]
    return b"".join(parts)


def encode_report(service, package, save_us=0, reach_us=0, source="", ports=(), location="a+0x10"):
    """Return a SelfReport of src/agent/self_report.proto, with a filter if save_us is set."""
    entry = encode_message((1, service), (2, 1), (4, int(save_us > 0)), (17, package))
    fields = [(2, entry), *((31, port) for port in ports)]
    if save_us:
        bug = [(1, service), (2, b"f" * 32), (4, "buffer_overflow"), (5, location)]
        bug += [(6, save_us), (7, save_us), (8, reach_us)]
        if source:
            bug.append((10, encode_message((1, source), (2, 1), (3, reach_us or save_us))))
        fields.append((3, encode_message(*bug)))
    return encode_message(*fields)


def create_answer(index, site, report):
    """A host without a report is unreachable."""
    return {
        "host": f"host-{index}",
        "site": site,
        "address": f"10.{index >> 16}.{index >> 8 & 255}.{index & 255}",
        "state": UNREACHABLE if report is None else ANSWERED,
        "report": (report or b"").hex(),
    }


class PageHandler(socketserver.StreamRequestHandler):
    def handle(self):
        request = json.loads(self.rfile.read(struct.unpack(">I", self.rfile.read(4))[0]))
        self.server.query_count += "offset" not in request
        end = request.get("offset", 0) + PAGE_HOST_COUNT
        answers = self.server.answers
        page = {"query_id": 1, "answers": answers[end - PAGE_HOST_COUNT:end]}
        reply = json.dumps({"result": {**page, "is_last": end >= len(answers)}}).encode()
        self.wfile.write(struct.pack(">I", len(reply)) + reply)


class FakeAgent(socketserver.UnixStreamServer):
    def __init__(self, socket_path, answers):
        # The whole path can exceed the limit of a socket address.
        directory = os.open(socket_path.parent, os.O_PATH)
        super().__init__(f"/proc/self/fd/{directory}/{socket_path.name}", PageHandler)
        os.close(directory)
        self.answers = answers
        self.query_count = 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *exception):
        self.shutdown()
        super().__exit__(*exception)
