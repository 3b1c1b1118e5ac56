"""Traffic for sealsd: a line protocol inside TLS."""

from random import Random

from toys.services.lines import LineToy, build_command
from toys.services.overflow import list_builds
from toys.traffic import Exchange, Variation, vary_case


class SealsToy(LineToy):
    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        digits = value.hex(":") if Variation.ENCODING in variation else value.hex()
        argument = vary_case(generator, variation, digits.encode())
        return build_command(generator, variation, self.verb, argument, value)


TOY = SealsToy(
    name="seals",
    verb=b"VERIFY",
    uses_tls=True,
    is_text=False,
    max_legal_bytes=64,
    control_offset=104,
)
TOYS = list_builds(TOY, "sealsd")
