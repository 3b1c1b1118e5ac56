"""Traffic for bookingsd: a JSON API with two bugs."""

import math
import struct
import time
from dataclasses import dataclass
from random import Random
from typing import Any

from toys.services import web
from toys.services.overflow import OverflowToy, list_builds
from toys.traffic import Exchange, Variation, choose_skewed, choose_skewed_key, compute_checksum

CITIES = [("NL", "Rotterdam"), ("DE", "Düsseldorf"), ("PL", "Łódź"), ("SE", "Malmö")]
MAX_CONSIGNEE_BYTES = 60
MAX_STOP_COUNT = 32


def build_call(
    generator: Random, variation: Variation, path: bytes, fields: dict[str, Any], response: bytes
) -> list[Exchange]:
    return [Exchange(web.encode_json_post(generator, variation, path, fields), response)]


def build_booking(generator: Random, variation: Variation, consignee: bytes) -> list[Exchange]:
    fields: dict[str, Any] = {"consignee": consignee.decode(), "weight_kg": 12.5}
    pickup_time = generator.randrange(1_700_000_000, 1_900_000_000)
    if Variation.FIELD_ORDER in variation:
        country, city = choose_skewed(generator, CITIES)
        fraction = generator.choice(["", f".{generator.randrange(1000):03}"])
        optional_fields = {
            "weight_kg": round(1 + generator.lognormvariate(3, 1.5), generator.randint(0, 6)),
            "volume_m3": generator.random(),
            "express": generator.random() < 0.3,
            "address": {"city": city, "country": country, "latitude": generator.uniform(45, 60)},
            "pickup_at": time.strftime(f"%Y-%m-%dT%H:%M:%S{fraction}Z", time.gmtime(pickup_time)),
            "tags": generator.sample(["fragile", "adr", "chilled", None], generator.randint(0, 3)),
            "note": choose_skewed_key(generator, 200).decode() + ' "rear gate"\n',
        }
        fields |= {key: value for key, value in optional_fields.items() if generator.random() < 0.7}
    weight = math.ceil(max(fields["weight_kg"], fields.get("volume_m3", 0) * 250) * 2) / 2
    label = fields.get("address", {}).get("country", "NL").encode() + b"/" + consignee
    reply = {
        "label_code": compute_checksum(label),
        "consignee": fields["consignee"],
        "chargeable_kg": weight,
        "price_eur": weight * (1.5 if fields.get("express") else 0.75),
        **({"pickup_unix": pickup_time} if "pickup_at" in fields else {}),
    }
    response = web.encode_json_response(reply)
    return build_call(generator, variation, b"/v1/bookings", fields, response)


def build_route(generator: Random, variation: Variation, depots: bytes) -> list[Exchange]:
    """`depots` is the content of the service's array: 32-bit numbers that include the region."""
    depots += bytes(-len(depots) % 4)
    region = generator.randint(0, 9) if Variation.FIELD_ORDER in variation else 0
    stops = [(depot - region * 1000) % 2**32 for (depot,) in struct.iter_unpack("<I", depots)]
    fields = {"stops": stops, "region": region} if region else {"stops": stops}
    reply = {"route_code": compute_checksum(depots), "stop_count": len(stops)}
    return build_call(generator, variation, b"/v1/routes", fields, web.encode_json_response(reply))


def build_rejected_booking(generator: Random, variation: Variation) -> list[Exchange]:
    """The service throws and catches a C++ exception, because weight_kg is missing."""
    fields = {"consignee": choose_skewed_key(generator, 200).decode()}
    response = web.encode_json_response({"error": "malformed request"}, b"400 Bad Request")
    return build_call(generator, variation, b"/v1/bookings", fields, response)


@dataclass(frozen=True, kw_only=True)
class BookingsToy(OverflowToy):
    """With is_text, the bug is the sprintf of `consignee`; otherwise the loop over `stops`."""

    framing: str = "http"
    status_request: bytes = web.STATUS_REQUEST
    supports_pipelining: bool = False  # cpp-httplib discards input that follows a request.
    accepts_large_values: bool = True

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return (build_booking if self.is_text else build_route)(generator, variation, value)

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        fields = {"content": value.decode(), "type": choose_skewed(generator, ["cmr", "invoice"])}
        reply = web.encode_json_response({"checksum": compute_checksum(value), "size": len(value)})
        return build_call(generator, Variation.FIELD_ORDER, b"/v1/documents", fields, reply)

    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        style = generator.choice([Variation.NONE, Variation.ENCODING]) | Variation.FIELD_ORDER
        exchanges = []
        for _ in range(choose_skewed(generator, range(1, 9))):
            choice = generator.random()
            if choice < 0.6:
                consignee = choose_skewed_key(generator, MAX_CONSIGNEE_BYTES)
                exchanges += build_booking(generator, style, consignee)
            elif choice < 0.85:
                count = choose_skewed(generator, range(2, MAX_STOP_COUNT + 1))
                depots = [choose_skewed(generator, range(9000, 9999)) for _ in range(count)]
                exchanges += build_route(generator, style, struct.pack(f"<{count}I", *depots))
            elif choice < 0.98:
                content = choose_skewed_key(generator, 2000)
                exchanges += self.build_safe_operation(generator, content)
            else:
                exchanges += build_rejected_booking(generator, style)
        return exchanges


LABEL_BUG = BookingsToy(
    name="bookings", max_legal_bytes=MAX_CONSIGNEE_BYTES, control_offset=69, is_text=True
)
ROUTE_BUG = BookingsToy(
    name="bookings-route", max_legal_bytes=4 * MAX_STOP_COUNT, control_offset=136
)
TOYS = list_builds(LABEL_BUG, "bookingsd") + list_builds(ROUTE_BUG, "bookingsd")
