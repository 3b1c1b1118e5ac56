"""Traffic for driversd: login on one connection, requests on another."""

from dataclasses import dataclass
from random import Random

from toys.services import web
from toys.services.overflow import OverflowToy, list_builds
from toys.traffic import Exchange, Variable, Variation, compute_checksum

SESSION_ID = Variable(b"{{session}}".ljust(32, b"_"))
CSRF_TOKEN = Variable(b"{{csrf}}".ljust(24, b"_"))
COOKIE = b"sid=" + SESSION_ID.placeholder


def encode_response(fields: dict[str, object], first_header: bytes = b"") -> bytes:
    body = web.encode_compact_json(fields) + b"\n"
    return (
        b"HTTP/1.1 200 OK\r\n%bDate: %b\r\nContent-Length: %d\r\n"
        b"Content-Type: application/json\r\n\r\n%b"
    ) % (first_header, web.DATE.placeholder, len(body), body)


def build_update(
    generator: Random, variation: Variation, name: bytes, notes: bytes
) -> list[Exchange]:
    values = {"name": name, "notes": notes, "csrf": CSRF_TOKEN.placeholder}
    fields = {key: value.decode() for key, value in values.items() if value}
    request = web.encode_json_post(generator, variation, b"/profile", fields, (b"Cookie", COOKIE))
    response = encode_response({"badge": compute_checksum(name), "notes": compute_checksum(notes)})
    return [Exchange(request, response, connection_index=1)]


@dataclass(frozen=True, kw_only=True)
class DriversToy(OverflowToy):
    framing: str = "http"
    status_request: bytes = web.STATUS_REQUEST
    variables: tuple[Variable, ...] = (SESSION_ID, CSRF_TOKEN, web.DATE)
    login_refusal: bytes = b"HTTP/1.1 403 "
    is_text: bool = True
    accepts_large_values: bool = True

    def build_login(self, generator: Random) -> list[Exchange]:
        request = web.encode_json_post(generator, Variation.NONE, b"/login", web.CREDENTIALS)
        header = b"Set-Cookie: %b; HttpOnly\r\n" % COOKIE
        response = encode_response({"csrf": CSRF_TOKEN.placeholder.decode()}, header)
        return [Exchange(request, response)]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return build_update(generator, variation, value, b"")

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        return build_update(generator, Variation.FIELD_ORDER, b"", value)


TOYS = list_builds(DriversToy(name="drivers", max_legal_bytes=79, control_offset=88), "driversd")
