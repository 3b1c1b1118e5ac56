"""Traffic for payrolld: TLS, gzip and JSON, with a login cookie among other cookies."""

from random import Random

from toys.services import web
from toys.services.overflow import OverflowToy, list_builds
from toys.services.responses import encode_response
from toys.traffic import Exchange, Variable, Variation, compute_checksum

TOKEN = Variable(b"{{token}}", b";")
COOKIE = b"payroll=" + TOKEN.placeholder


def build_expense(
    generator: Random, variation: Variation, payee: bytes, receipt: bytes
) -> list[Exchange]:
    cents = generator.randint(100, 90000)
    fields = {"payee": payee.decode(), "receipt": receipt.decode(), "cents": cents}
    cookies = [b"language=nl", COOKIE, b"depot=%d" % generator.randint(1, 60)]
    if Variation.FIELD_ORDER in variation:
        generator.shuffle(cookies)
    headers = [(b"Cookie", b"; ".join(cookies)), (b"Content-Encoding", b"gzip")]
    level = generator.choice([1, 4, 9]) if Variation.ENCODING in variation else 6
    body = web.compress_gzip(web.encode_json(generator, variation, fields), level)
    request = web.encode_post(
        generator, variation, b"/expenses", body, [web.JSON_CONTENT_TYPE, *headers]
    )
    reply = {"transfer": compute_checksum(payee), "receipt": compute_checksum(receipt)}
    return [Exchange(request, encode_response(b"200 OK", reply), connection_index=1)]


class PayrollToy(OverflowToy):
    def build_login(self, generator: Random) -> list[Exchange]:
        request = web.encode_json_post(generator, Variation.FIELD_ORDER, b"/login", web.CREDENTIALS)
        header = b"Set-Cookie: %b; Path=/; Secure; HttpOnly\r\n" % COOKIE
        return [Exchange(request, encode_response(b"200 OK", {}, header))]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return build_expense(generator, variation, value, b"toll, A15")

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        return build_expense(generator, Variation.FIELD_ORDER, b"Fuel card", value)


TOY = PayrollToy(
    name="payroll",
    framing="http",
    status_request=web.STATUS_REQUEST,
    variables=(TOKEN,),
    login_refusal=b"HTTP/1.1 401 ",
    uses_tls=True,
    is_text=True,
    accepts_large_values=True,
    max_legal_bytes=70,
    control_offset=104,
)
TOYS = list_builds(TOY, "payrolld")
