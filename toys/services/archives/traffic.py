"""Traffic for archivesd. A trigger substitutes a command whose name is a token, not a program."""

from pathlib import Path
from random import Random

from toys.services.overflow import OverflowToy, list_builds
from toys.traffic import (
    Exchange,
    Session,
    Variable,
    Variation,
    choose_length,
    compute_checksum,
    generate_text_filler,
    vary_case,
)

KEY = Variable(b"{{key}}", b"\r")
WAYBILLS = (Path(__file__).parent / "data/waybills.txt").read_bytes().splitlines()
PUNCTUATED_QUERIES = [b"damaged; refund", b"'s-Hertogenbosch", b"signed & sealed", b'"; grep "']


class ArchivesToy(OverflowToy):
    def can_run_marker(self) -> bool:
        return True

    def get_command(self, toy_directory: Path, patched: bool = False) -> list[str]:
        return [*super().get_command(toy_directory, patched), str(toy_directory / "archives-data")]

    def get_replica_settings(self, toy_directory: Path, patched: bool) -> dict[str, object]:
        directory = self.get_command(toy_directory)[-1]
        return {"seed_data": [{"source": directory, "destination": directory}]}

    def build_login(self, generator: Random) -> list[Exchange]:
        login = Exchange(b"AUTH clerk toy-password\r\n", b"+OK %b\r\n" % KEY.placeholder)
        return [Exchange(b"", b"+OK archivesd\r\n"), login]

    def build_variant(self, generator: Random, variation: Variation) -> Session:
        """Insert earlier requests after the login, because a connection has only one greeting."""
        session = super().build_variant(generator, variation & ~Variation.EARLIER_REQUESTS)
        if Variation.EARLIER_REQUESTS not in variation:
            return session
        exchanges = (*self.build_benign_exchanges(generator), session.exchanges[-1])
        return Session(exchanges, str(variation))

    def build_trigger_value(self, generator: Random, variation: Variation) -> bytes:
        length = choose_length(generator, variation, shortest=0, default=6, longest=900)
        forms = [b"$(%b)", b"`%b`", b"$( '%b' )", b"${unset_name:-$(%b)}"]
        form = generator.choice(forms) if Variation.ENCODING in variation else forms[0]
        prefix = b"toy_marker_control" if Variation.MARKER in variation else b"toy_marker_"
        token = prefix + generate_text_filler(generator, variation, 10)
        return generate_text_filler(generator, variation, length) + form % token

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        words = [vary_case(generator, variation, b"COUNT"), KEY.placeholder, value]
        line_count = sum(value in line for line in WAYBILLS)
        return [Exchange(b" ".join(words) + b"\r\n", b"+OK %d\r\n" % line_count)]

    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        request = b"COMMENT %b %b\r\n" % (KEY.placeholder, value)
        return [Exchange(request, b"+OK %d\r\n" % compute_checksum(value))]

    def build_near_misses(self, generator: Random) -> dict[str, list[Exchange]]:
        exchanges = self.build_login(generator)
        for query in PUNCTUATED_QUERIES:
            exchanges += self.build_vulnerable_operation(generator, Variation.NONE, query)
        return super().build_near_misses(generator) | {"quoted shell punctuation": exchanges}


TOY = ArchivesToy(
    name="archives",
    framing="stream",
    alert_type="function-argument",
    status_request=b"STAT\r\n",
    variables=(KEY,),
    max_legal_bytes=60,
    control_offset=0,
)
TOYS = list_builds(TOY, "archivesd", hardened_alert_type=TOY.alert_type)
