"""Traffic for weighbridged: a decimal ticket of varying length, and a bug after the reply."""

from random import Random

from toys.services.lines import LineToy, build_command
from toys.services.overflow import list_builds
from toys.traffic import Exchange, Variable, Variation

TICKET = Variable(b"{{ticket}}", b" ")


class WeighbridgeToy(LineToy):
    def build_login(self, generator: Random) -> list[Exchange]:
        return [Exchange(b"BEGIN\n", b"TICKET %b issued\n" % TICKET.placeholder)]

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        fields = b" %d %b" % (generator.randint(900, 44000), value)
        return build_command(generator, variation, self.verb, TICKET.placeholder + fields, fields)


TOY = WeighbridgeToy(
    name="weighbridge", verb=b"WEIGH", variables=(TICKET,), max_legal_bytes=31, control_offset=56
)
TOYS = list_builds(TOY, "weighbridged")
