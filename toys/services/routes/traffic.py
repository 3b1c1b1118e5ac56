"""Traffic for routesd: the path repeats a Location header, and an array overflows the buffer."""

from collections.abc import Mapping
from random import Random

from toys.services import web
from toys.services.overflow import OverflowToy, list_builds
from toys.services.responses import encode_response
from toys.traffic import Exchange, Variable, Variation, compute_checksum

PLAN_ID = Variable(b"{{plan}}", b"\r")
PLAN_PATH = b"/plans/" + PLAN_ID.placeholder
CODE_BYTES = 5


def encode_reply(status: bytes, fields: Mapping[str, object], headers: bytes = b"") -> bytes:
    return encode_response(status, fields, b"Date: %b\r\n" % web.DATE.placeholder + headers, b"")


def build_update(
    generator: Random, variation: Variation, route: bytes, note: bytes
) -> list[Exchange]:
    starts = range(0, len(route), CODE_BYTES)
    stops = [route[start : start + CODE_BYTES].decode() for start in starts]
    fields = {"stops": stops, "note": note.decode(), "axles": generator.randint(2, 6)}
    reply = {"route": compute_checksum(route), "note": compute_checksum(note)}
    request = web.encode_json_post(generator, variation, PLAN_PATH, fields)
    return [Exchange(request, encode_reply(b"200 OK", reply))]


class RoutesToy(OverflowToy):
    def build_login(self, generator: Random) -> list[Exchange]:
        request = web.encode_json_post(generator, Variation.NONE, b"/plans", {})
        reply = encode_reply(b"201 Created", {}, b"Location: %b\r\n" % PLAN_PATH)
        return [Exchange(request, reply)]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return build_update(generator, variation, value, b"")

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        return build_update(generator, Variation.FIELD_ORDER, b"NLRTMDEDUI", value)


TOY = RoutesToy(
    name="routes",
    framing="http",
    status_request=web.STATUS_REQUEST,
    variables=(PLAN_ID, web.DATE),
    is_text=True,
    accepts_large_values=True,
    max_legal_bytes=127,
    control_offset=168,
)
TOYS = list_builds(TOY, "routesd")
