"""Traffic for demurraged: a forking daemon with data files and a back end."""

from pathlib import Path
from random import Random

from toys.services.lines import build_command
from toys.services.overflow import list_builds
from toys.services.tariffs.traffic import LedgerClientToy
from toys.traffic import Exchange, Variation, choose_skewed

TERMINALS = [
    (path.name.encode(), [int(number) for number in path.read_text().split()])
    for path in sorted(Path(__file__).parent.glob("data/terminals/*"))
]


class DemurrageToy(LedgerClientToy):
    data_directory_name = "demurrage-data"

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        terminal, (free_day_count, daily_rate) = choose_skewed(generator, TERMINALS)
        day_count = generator.randint(1, 40)
        entry = b"%07d %b" % (max(0, day_count - free_day_count) * daily_rate, value)
        argument = b"%b %d %b" % (terminal, day_count, value)
        return build_command(generator, variation, self.verb, argument, entry)


TOY = DemurrageToy(name="demurrage", verb=b"CHARGE", max_legal_bytes=119, control_offset=320)
TOYS = list_builds(TOY, "demurraged")
