"""Traffic for interchanged: requests with a decimal length, and a new program for each client."""

from random import Random

from toys.services.lines import encode_checksum_reply
from toys.services.overflow import OverflowToy, list_builds
from toys.traffic import Exchange, Variation, vary_case


def build_request(
    generator: Random, variation: Variation, command: bytes, data: bytes
) -> list[Exchange]:
    length = (b"%7d" if Variation.ENCODING in variation else b"%07d") % len(data)
    request = vary_case(generator, variation, command) + length + data
    return [Exchange(request, encode_checksum_reply(data))]


class InterchangeToy(OverflowToy):
    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        return build_request(generator, variation, b"PRTY", value)

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        return build_request(generator, Variation.NONE, b"DOCU", value)


TOY = InterchangeToy(
    name="interchange",
    framing="stream",
    status_request=b"STAT0000000",
    accepts_large_values=True,
    max_legal_bytes=140,
    control_offset=168,
)
TOYS = list_builds(TOY, "interchanged")
