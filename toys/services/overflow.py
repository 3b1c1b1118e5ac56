"""Derives a toy's triggers, benign sessions and near misses from two of its operations."""

import abc
from dataclasses import dataclass, replace
from random import Random

from toys.traffic import (
    Exchange,
    Toy,
    Variation,
    choose_length,
    choose_skewed,
    choose_skewed_key,
    choose_unmapped_address,
    generate_filler,
    generate_text,
    generate_text_filler,
)

SIGNIFICANT_ADDRESS_BYTES = 6
LARGE_VALUE_BYTES = 1_000_000


@dataclass(frozen=True, kw_only=True)
class OverflowToy(Toy):
    """A toy with one field that is copied to a fixed buffer, and another that is safe."""

    executable: str = ""  # list_builds sets both executables.
    patched_executable: str = ""
    alert_type: str = "execution-control"
    max_legal_bytes: int
    control_offset: int  # Of the return address or function pointer, in the field's value.
    max_attack_bytes: int = 600
    is_text: bool = False  # The field is a NUL-terminated string.
    accepts_large_values: bool = False

    def build_login(self, generator: Random) -> list[Exchange]:
        """Return the exchanges that must precede any operation."""
        return []

    @abc.abstractmethod
    def build_vulnerable_operation(
        self, generator: Random, variation: Variation, value: bytes
    ) -> list[Exchange]:
        """Return exchanges that put `value` into the buffer, with the replies to a legal value."""

    @abc.abstractmethod
    def build_safe_operation(self, generator: Random, value: bytes) -> list[Exchange]:
        """Return exchanges that carry `value` in a field of any length."""

    def build_trigger_value(self, generator: Random, variation: Variation) -> bytes:
        shortest = self.control_offset + SIGNIFICANT_ADDRESS_BYTES
        length = choose_length(
            generator,
            variation,
            shortest=shortest,
            default=shortest if self.is_text else self.control_offset + 8,
            longest=self.max_attack_bytes,
        )
        address = choose_unmapped_address(generator, variation)
        generate = generate_text_filler if self.is_text else generate_filler
        if self.is_text and Variation.MARKER in variation:
            length = shortest  # Only the terminating NUL can complete the address.
        elif self.is_text:
            address = generate(generator, variation, SIGNIFICANT_ADDRESS_BYTES - 1) + b"B"
        value = generate(generator, variation, self.control_offset) + address
        return (value + generate(generator, variation, max(0, length - len(value))))[:length]

    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        value = self.build_trigger_value(generator, variation)
        *earlier, last = self.build_vulnerable_operation(generator, variation, value)
        return [*self.build_login(generator), *earlier, replace(last, expected_reply=None)]

    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        exchanges = self.build_login(generator)
        # Clients differ in their libraries, and so in field order and encoding.
        style = generator.choice([Variation.NONE, Variation.ENCODING]) | Variation.FIELD_ORDER
        for _ in range(choose_skewed(generator, range(1, 9))):
            if generator.random() < 0.7:
                value = choose_skewed_key(generator, self.max_legal_bytes)
                exchanges += self.build_vulnerable_operation(generator, style, value)
            else:
                exchanges += self.build_safe_operation(generator, choose_skewed_key(generator, 400))
        return exchanges

    def build_near_misses(self, generator: Random) -> dict[str, list[Exchange]]:
        trigger_value = self.build_trigger_value(generator, Variation.NONE)
        unusual_style = Variation.DUPLICATE_FIELD | Variation.ENCODING | Variation.LETTER_CASE
        operations = {
            "longest legal value": self.build_vulnerable_operation(
                generator, Variation.NONE, b"A" * self.max_legal_bytes
            ),
            "longest legal value in an unusual encoding": self.build_vulnerable_operation(
                generator, unusual_style, generate_text(generator, self.max_legal_bytes)
            ),
            "trigger in a safe field": self.build_safe_operation(generator, trigger_value),
        }
        return {name: self.build_login(generator) + rest for name, rest in operations.items()}

    def build_large_exchanges(self, generator: Random) -> list[Exchange]:
        if not self.accepts_large_values:
            return []
        value = generator.randbytes(LARGE_VALUE_BYTES // 2).hex().encode()
        return self.build_login(generator) + self.build_safe_operation(generator, value)


def list_builds(
    toy: OverflowToy,
    executable: str,
    o3_control_offset: int | None = None,
    hardened_alert_type: str = "buffer-overflow",
) -> list[Toy]:
    """Return the toy in each build of tocsin_add_toy_builds(executable)."""
    toy = replace(toy, executable=executable, patched_executable=f"{executable}-patched")
    return [
        toy,
        replace(
            toy,
            name=f"{toy.name}-o3",
            executable=f"{executable}-o3",
            control_offset=o3_control_offset or toy.control_offset,
        ),
        replace(
            toy,
            name=f"{toy.name}-hardened",
            executable=f"{executable}-hardened",
            alert_type=hardened_alert_type,
        ),
    ]
