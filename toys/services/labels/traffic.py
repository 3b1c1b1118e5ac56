"""Traffic for labelsd. The injected command prints a token, with the service's usual program."""

from random import Random

from toys.services.lines import LineToy, build_command
from toys.services.overflow import list_builds
from toys.traffic import Exchange, Variation, choose_length, generate_text_filler


class LabelsToy(LineToy):
    def can_run_marker(self) -> bool:
        return True

    def build_trigger_value(self, generator: Random, variation: Variation) -> bytes:
        length = choose_length(generator, variation, shortest=0, default=12, longest=600)
        separator, program = b";", b"basename"
        if Variation.ENCODING in variation:
            separator = generator.choice([b" ; ", b"&&", b"|"])
            program = generator.choice([b"basename", b"/usr/bin/basename", b'base"name"'])
        path = generate_text_filler(generator, variation, length)
        token = generate_text_filler(generator, variation, 12)
        token += b"_control" if Variation.MARKER in variation else b""
        return b"%b'%b%b 'toy_marker_%b" % (path, separator, program, token)

    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        directory = b"inbox/"
        if Variation.FIELD_ORDER in variation:
            directory = generator.choice([b"inbox/", b"customs; 2026/", b"basename/", b"a & b/"])
        return build_command(generator, variation, self.verb, directory + value, value)


TOY = LabelsToy(
    name="labels",
    verb=b"ATTACH",
    alert_type="function-argument",
    max_legal_bytes=200,
    control_offset=0,
)
TOYS = list_builds(TOY, "labelsd", hardened_alert_type=TOY.alert_type)
