"""Traffic for shipmentsd: the query repeats a number from a body, and the body repeats a header."""

from random import Random

from toys.services import web
from toys.services.overflow import OverflowToy, list_builds
from toys.services.responses import encode_response
from toys.traffic import Exchange, Variable, Variation, choose_skewed_key, compute_checksum

DRAFT = Variable(b"{{draft}}", b"}")
REVISION = Variable(b"{{revision}}".ljust(16, b"_"))
CONTENT_LENGTH = Variable(b"{{length}}", b"\r")
DRAFT_RESPONSE = (
    b'HTTP/1.1 201 Created\r\nETag: "%b"\r\nContent-Type: application/json\r\n'
    b'Content-Length: %b\r\n\r\n{"draft":%b}\n'
) % (REVISION.placeholder, CONTENT_LENGTH.placeholder, DRAFT.placeholder)


def build_label(
    generator: Random, variation: Variation, consignee: bytes, goods: bytes
) -> list[Exchange]:
    fields = {
        "consignee": consignee.decode(),
        "goods": goods.decode(),
        "revision": REVISION.placeholder.decode(),
        "weights_kg": [round(generator.uniform(1, 900), 1) for _ in range(generator.randint(0, 4))],
    }
    target = b"/labels?draft=" + DRAFT.placeholder
    request = web.encode_json_post(generator, variation, target, fields)
    reply = {"label": compute_checksum(b"TO: " + consignee), "goods": compute_checksum(goods)}
    return [Exchange(request, encode_response(b"200 OK", reply))]


class ShipmentsToy(OverflowToy):
    def build_login(self, generator: Random) -> list[Exchange]:
        request = web.encode_json_post(generator, Variation.NONE, b"/drafts", {})
        return [Exchange(request, DRAFT_RESPONSE)]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return build_label(generator, variation, value, b"machine parts")

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        consignee = choose_skewed_key(generator, 30)
        return build_label(generator, Variation.FIELD_ORDER, consignee, value)


TOY = ShipmentsToy(
    name="shipments",
    framing="http",
    status_request=web.STATUS_REQUEST,
    variables=(DRAFT, REVISION, CONTENT_LENGTH),
    is_text=True,
    accepts_large_values=True,
    max_legal_bytes=100,
    control_offset=132,
)
TOYS = list_builds(TOY, "shipmentsd")
