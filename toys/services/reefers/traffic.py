"""Traffic for reefersd: the overflowing bytes are the numbers of a JSON array."""

from random import Random

from toys.services import web
from toys.services.overflow import OverflowToy, list_builds
from toys.services.responses import encode_response
from toys.traffic import Exchange, Variation, choose_skewed_key, compute_checksum


def build_post(
    generator: Random, variation: Variation, path: bytes, fields: dict[str, object], **reply: int
) -> list[Exchange]:
    fields["container"] = choose_skewed_key(generator, 11).decode()
    if generator.random() < 0.4:
        fields["unit"] = {"setpoint": round(generator.uniform(-25, 12), 1), "defrost": False}
    request = web.encode_json_post(generator, variation, path, fields)
    return [Exchange(request, encode_response(b"200 OK", reply))]


class ReefersToy(OverflowToy):
    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        reply = {"digest": compute_checksum(value), "peak": max(value)}
        return build_post(generator, variation, b"/v2/readings", {"samples": list(value)}, **reply)

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        fields: dict[str, object] = {"remark": value.decode()}
        digest = compute_checksum(value)
        return build_post(generator, Variation.FIELD_ORDER, b"/v2/remarks", fields, digest=digest)


TOY = ReefersToy(
    name="reefers",
    framing="http",
    status_request=web.STATUS_REQUEST,
    supports_pipelining=False,
    accepts_large_values=True,
    max_legal_bytes=96,
    control_offset=136,
)
TOYS = list_builds(TOY, "reefersd")
