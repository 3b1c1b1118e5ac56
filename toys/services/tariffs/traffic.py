"""Traffic and settings for tariffsd: a pre-forking daemon with data files and a back end."""

from pathlib import Path
from random import Random
from typing import ClassVar

from toys.services.lines import LineToy, build_command
from toys.services.overflow import list_builds
from toys.traffic import Exchange, Variation, choose_skewed, vary_case

LEDGER_PORT = 19431
RATES = [line.split() for line in Path(__file__).with_name("rates.txt").read_bytes().splitlines()]


class LedgerClientToy(LineToy):
    """A daemon whose last arguments are its data directory and the port of ledgerd."""

    data_directory_name: ClassVar[str]

    def get_backend_command(self, toy_directory: Path) -> list[str]:
        return [str(toy_directory / "ledgerd"), str(LEDGER_PORT)]

    def get_command(self, toy_directory: Path, patched: bool = False) -> list[str]:
        command = super().get_command(toy_directory, patched)
        return [*command, str(toy_directory / self.data_directory_name), str(LEDGER_PORT)]

    def get_replica_settings(self, toy_directory: Path, patched: bool) -> dict[str, object]:
        data_directory = str(toy_directory / self.data_directory_name)
        stub = {"greeting": "LEDGER\n", "reply": "RECORDED\n"}
        return {
            "seed_data": [{"source": data_directory, "destination": data_directory}],
            "backend_stubs": [{"endpoint": f"127.0.0.1:{LEDGER_PORT}", **stub}],
        }


class TariffsToy(LedgerClientToy):
    data_directory_name = "tariffs-data"

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        mode, rate = choose_skewed(generator, RATES)
        argument = vary_case(generator, variation, mode) + b" " + value
        return build_command(generator, variation, self.verb, argument, rate + b":" + value)

    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        """The rate and a colon precede the customer's name in the buffer."""
        mode, rate = generator.choice(RATES)
        customer = self.build_trigger_value(generator, variation)[len(rate) + 1 :]
        argument = vary_case(generator, variation, mode) + b" " + customer
        return [Exchange(build_command(generator, variation, self.verb, argument, b"")[0].request)]


TOY = TariffsToy(
    name="tariffs", verb=b"QUOTE", max_connection_count=16, max_legal_bytes=80, control_offset=120
)
TOYS = list_builds(TOY, "tariffsd")
