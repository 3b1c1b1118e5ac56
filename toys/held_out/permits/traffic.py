"""Traffic for permitsd: lines inside TLS, with a token from a login on another connection."""

from dataclasses import replace
from random import Random

from toys.services.lines import LineToy, build_command
from toys.services.overflow import list_builds
from toys.traffic import Exchange, Variable, Variation

TOKEN = Variable(b"{{token}}", b" ")


class PermitsToy(LineToy):
    def build_login(self, generator: Random) -> list[Exchange]:
        reply = b"WELCOME token=%b role=clerk\n" % TOKEN.placeholder
        return [Exchange(b"LOGIN dispatcher toy-password\n", reply)]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        argument, substance = TOKEN.placeholder + b" " + value, value.partition(b";")[0]
        (exchange,) = build_command(generator, variation, self.verb, argument, substance)
        return [replace(exchange, connection_index=1)]

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        return self.build_vulnerable_operation(generator, Variation.NONE, b"UN1203 petrol;" + value)


TOY = PermitsToy(
    name="permits",
    verb=b"ISSUE",
    framing="line",
    variables=(TOKEN,),
    login_refusal=b"ERROR invalid command\n",
    uses_tls=True,
    max_legal_bytes=87,
    control_offset=120,
)
TOYS = list_builds(TOY, "permitsd")
