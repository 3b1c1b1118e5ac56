"""Traffic for invoicesd: TLS, a signed cookie with an expiry time, gzip and JSON."""

from random import Random

from toys.services import web
from toys.services.overflow import OverflowToy, list_builds
from toys.services.responses import encode_response
from toys.traffic import Exchange, Variable, Variation, choose_skewed_key, compute_checksum

COOKIE = Variable(b"{{auth}}", b";")


def build_invoice(
    generator: Random, variation: Variation, reference: bytes, memo: bytes
) -> list[Exchange]:
    items = [{"cents": generator.randint(1, 10**6)} for _ in range(generator.randint(1, 5))]
    fields = {"reference": reference.decode(), "memo": memo.decode(), "items": items}
    body = web.encode_json(generator, variation, fields)
    headers = [web.JSON_CONTENT_TYPE, (b"Cookie", b"lang=nl; auth=%b; tz=1" % COOKIE.placeholder)]
    if Variation.ENCODING not in variation or generator.random() < 0.7:
        body = web.compress_gzip(body)
        headers.append((b"Content-Encoding", b"gzip"))
    unchunked = variation & ~Variation.ENCODING
    request = web.encode_post(generator, unchunked, b"/invoices", body, headers)
    reply = {"reference": compute_checksum(reference), "memo": compute_checksum(memo)}
    return [Exchange(request, encode_response(b"201 Created", reply), connection_index=1)]


class InvoicesToy(OverflowToy):
    def build_login(self, generator: Random) -> list[Exchange]:
        request = web.encode_json_post(generator, Variation.NONE, b"/signin", web.CREDENTIALS)
        header = b"Set-Cookie: auth=%b; HttpOnly\r\n" % COOKIE.placeholder
        reply = encode_response(b"200 OK", {"user": web.CREDENTIALS["user"]}, header)
        return [Exchange(request, reply)]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return build_invoice(generator, variation, value, b"net 30 days")

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        return build_invoice(generator, Variation.NONE, choose_skewed_key(generator, 35), value)


TOY = InvoicesToy(
    name="invoices",
    framing="http",
    status_request=web.STATUS_REQUEST,
    variables=(COOKIE,),
    login_refusal=b"HTTP/1.1 403 ",
    uses_tls=True,
    is_text=True,
    accepts_large_values=True,
    max_legal_bytes=140,
    control_offset=152,
)
TOYS = list_builds(TOY, "invoicesd")
