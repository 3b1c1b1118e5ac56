"""Traffic for portald: TLS, a cookie from an earlier connection, gzip and JSON."""

from dataclasses import dataclass
from random import Random

from toys.services import web
from toys.services.overflow import OverflowToy, list_builds
from toys.traffic import Exchange, Variable, Variation, choose_skewed_key, compute_checksum

SESSION_ID = Variable(b"{{session}}", b";")
COOKIE = b"session=" + SESSION_ID.placeholder
HEADERS = [
    web.JSON_CONTENT_TYPE,
    (b"Content-Encoding", b"gzip"),
    (b"Accept-Encoding", b"gzip"),
    (b"Cookie", COOKIE),
]


def build_claim(
    generator: Random, variation: Variation, waybill: bytes, text: bytes
) -> list[Exchange]:
    amount = round(generator.lognormvariate(5, 1.5), 2)
    fields = {"waybill": waybill.decode(), "description": text.decode(), "amount_eur": amount}
    level = generator.randint(0, 9) if Variation.ENCODING in variation else 6
    body = web.compress_gzip(web.encode_json(generator, variation, fields), level)
    reply = {
        "claim": compute_checksum(waybill),
        "description": compute_checksum(text),
        "needs_review": amount > 500,
    }
    request = web.encode_post(generator, variation, b"/claims", body, HEADERS)
    return [Exchange(request, web.encode_json_response(reply, uses_gzip=True), connection_index=1)]


@dataclass(frozen=True, kw_only=True)
class PortalToy(OverflowToy):
    framing: str = "http"
    status_request: bytes = web.STATUS_REQUEST
    variables: tuple[Variable, ...] = (SESSION_ID,)
    login_refusal: bytes = b"HTTP/1.1 401 "
    uses_tls: bool = True
    supports_pipelining: bool = False  # cpp-httplib discards input that follows a request.
    is_text: bool = True
    accepts_large_values: bool = True

    def build_login(self, generator: Random) -> list[Exchange]:
        request = web.encode_json_post(generator, Variation.NONE, b"/login", web.CREDENTIALS)
        response = web.encode_json_response(
            {"user": web.CREDENTIALS["user"]}, extra_headers=[b"Set-Cookie: %b; Secure" % COOKIE]
        )
        return [Exchange(request, response)]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return build_claim(generator, variation, value, b"damaged in transit")

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        waybill = choose_skewed_key(generator, 20)
        return build_claim(generator, Variation.FIELD_ORDER, waybill, value)


TOYS = list_builds(PortalToy(name="portal", max_legal_bytes=112, control_offset=120), "portald")
