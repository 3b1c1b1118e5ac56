"""The base of the toys that a language runtime runs. Their marker creates a temporary file."""

from dataclasses import dataclass
from pathlib import Path
from random import Random

from toys.traffic import Exchange, Toy, Variation, choose_length, generate_text_filler, vary_case


def build_marker_token(generator: Random, variation: Variation) -> bytes:
    length = choose_length(generator, variation, shortest=6, default=8, longest=600)
    suffix = b"_control" if Variation.MARKER in variation else b""
    return generate_text_filler(generator, variation, length) + suffix


def build_exchange(verb: bytes, argument: bytes, result: bytes) -> Exchange:
    return Exchange(b"%b %b\n" % (verb, argument), result + b"\n")


def build_attack(generator: Random, variation: Variation, verb: bytes, argument: bytes) -> Exchange:
    return Exchange(b"%b %b\n" % (vary_case(generator, variation, verb), argument))


@dataclass(frozen=True, kw_only=True)
class InterpretedToy(Toy):
    """`executable` is the file that `runtime_command` runs. An argument selects the patch."""

    runtime_command: tuple[str, ...]
    patched_executable: str = ""
    framing: str = "stream"
    status_request: bytes = b"STATUS\n"

    def can_run_marker(self) -> bool:
        return True

    def get_command(self, toy_directory: Path, patched: bool = False) -> list[str]:
        patch = ["patched"] if patched else []
        return [*self.runtime_command, str(self.get_path(toy_directory)), *self.arguments, *patch]
