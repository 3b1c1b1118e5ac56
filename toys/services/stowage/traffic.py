"""Traffic for stowaged: a trigger has a legal length, and a column outside the buffer."""

from dataclasses import replace
from random import Random

from toys.services.lines import LineToy, build_command
from toys.services.overflow import list_builds
from toys.traffic import Exchange, Variation

ROW_BYTES = 160
MAX_LABEL_BYTES = 24
RETURN_ADDRESS_COLUMN = 168
HARDENED_RETURN_ADDRESS_COLUMN = 184


class StowageToy(LineToy):
    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        """The label is a suffix of `value`, and the column is its offset."""
        column = max(0, len(value) - generator.randint(1, MAX_LABEL_BYTES))
        if len(value) > ROW_BYTES:
            column = self.control_offset
        label = value[column:]
        argument = (b"%05d %b" if Variation.ENCODING in variation else b"%d %b") % (column, label)
        row = (b"." * column + label).ljust(ROW_BYTES, b".")
        return build_command(generator, variation, self.verb, argument, row)


TOY = StowageToy(
    name="stowage",
    verb=b"STOW",
    framing="line",
    max_legal_bytes=ROW_BYTES,
    control_offset=RETURN_ADDRESS_COLUMN,
    max_attack_bytes=RETURN_ADDRESS_COLUMN + MAX_LABEL_BYTES,
)
TOYS = list_builds(TOY, "stowaged", hardened_alert_type=TOY.alert_type)
TOYS[-1] = replace(
    TOYS[-1],
    control_offset=HARDENED_RETURN_ADDRESS_COLUMN,
    max_attack_bytes=HARDENED_RETURN_ADDRESS_COLUMN + MAX_LABEL_BYTES,
)
