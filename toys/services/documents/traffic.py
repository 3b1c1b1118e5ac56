"""Traffic for documentsd. A variant writes into the toy's own directory outside/, or has the toy
load an uploaded library whose constructor only returns."""

import struct
from dataclasses import dataclass
from random import Random

from toys.traffic import (
    Exchange,
    Toy,
    Variation,
    choose_length,
    choose_skewed,
    choose_skewed_key,
    generate_filler,
    generate_text_filler,
    vary_case,
)

# Each leads from a directory of toy-files/ to toy-files/.
PARENT_PATHS = [b"../", b"./../", b"..//", b".././", b"../../toy-files/", b"../uploads/../"]


def build_library(filler: bytes) -> bytes:
    """Return a shared library for x86-64 whose only code is `ret`, followed by `filler`."""
    dynamic_offset, hash_offset, symbol_offset, string_offset, code_offset = 232, 344, 360, 384, 385
    size = code_offset + 1 + len(filler)
    header = b"\x7fELF\2\1\1".ljust(16, b"\0")
    header += struct.pack("<HHIQQQIHHHHHH", 3, 62, 1, 0, 64, 0, 0, 64, 56, 3, 64, 0, 0)
    segments = [(1, 7, 0, size, 4096), (2, 6, dynamic_offset, 112, 8), (0x6474E551, 6, 0, 0, 16)]
    for kind, flags, offset, length, alignment in segments:
        header += struct.pack("<II6Q", kind, flags, *[offset] * 3, length, length, alignment)
    tags = [12, code_offset, 4, hash_offset, 6, symbol_offset, 11, 24, 5, string_offset, 10, 1]
    header += struct.pack("<14Q4I", *tags, 0, 0, 1, 1, 0, 0)
    return header.ljust(code_offset, b"\0") + b"\xc3" + filler


def build_request(verb: bytes, name: bytes = b"", data: bytes = b"") -> bytes:
    return b" ".join(filter(None, [verb, name, data.hex().encode()])) + b"\n"


def build_exchange(verb: bytes, name: bytes = b"", data: bytes = b"") -> Exchange:
    return Exchange(build_request(verb, name, data), b"OK\n")


def build_marker_name(generator: Random, variation: Variation) -> bytes:
    length = choose_length(generator, variation, shortest=4, default=8, longest=200)
    prefix = b"control-" if Variation.MARKER in variation else b"marker-"
    return prefix + generate_text_filler(generator, variation, length)


def build_escape(generator: Random, variation: Variation, path: bytes) -> bytes:
    """Return a name that leads to `path` in toy-files/."""
    if Variation.FIELD_ORDER in variation:
        path = generator.choice(PARENT_PATHS) + path
    else:
        path = b"../" + path
    if Variation.DUPLICATE_FIELD in variation:
        path = b"../outside/" + path
    if Variation.ENCODING not in variation:
        return path
    return b"".join(
        generator.choice([b"%c", b"%%%02x", b"%%%02X"]) % byte if byte in b"./e" else b"%c" % byte
        for byte in path
    )


@dataclass(frozen=True, kw_only=True)
class DocumentsToy(Toy):
    executable: str = "documentsd"
    patched_executable: str = "documentsd-patched"
    framing: str = "stream"
    status_request: bytes = b"STATUS\n"

    def can_run_marker(self) -> bool:
        return True

    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        name = build_marker_name(generator, variation)
        content = generate_filler(generator, variation, 16)
        if self.alert_type == "file-write":
            path = build_escape(generator, variation, b"outside/" + name)
            verb = vary_case(generator, variation, b"STORE")
            return [Exchange(build_request(verb, path, content))]
        library = build_library(content * (64 if Variation.LONGEST in variation else 4))
        path = build_escape(generator, variation, b"uploads/" + name)
        return [
            build_exchange(b"STORE", name + b".so", library),
            Exchange(
                build_request(vary_case(generator, variation, b"LOAD"), path),
                connection_index=0 if Variation.PIPELINING in variation else 1,
            ),
        ]

    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        name = choose_skewed_key(generator, 16) + b".txt"
        verb = choose_skewed(generator, [b"STORE", b"MOVE", b"DIRECT"])
        return [build_exchange(verb, name, generator.randbytes(32)), build_exchange(b"READ", name)]

    def build_near_misses(self, generator: Random) -> dict[str, list[Exchange]]:
        name = choose_skewed_key(generator, 16)
        library = build_library(generator.randbytes(64))
        return {
            "parent reference that stays inside": [
                build_exchange(b"STORE", b"drafts/../%b.txt" % name, b"text")
            ],
            "path that leaves and returns": [
                build_exchange(b"STORE", b"../uploads/%b.txt" % name, b"text")
            ],
            "dots in a name": [build_exchange(b"STORE", b"..%b..txt" % name, b"../outside/marker")],
            "parent reference for a correct handler": [
                build_exchange(b"EXPORT", b"drafts/../%b.txt" % name, b"text")
            ],
            "escape that a correct handler refuses": [
                Exchange(build_request(b"EXPORT", b"../outside/" + name, b"text"), b"ERROR\n")
            ],
            "directory that the service chooses": [
                build_exchange(b"REPORT", b"%d" % generator.randrange(100))
            ],
            "library that is read as data": [
                build_exchange(b"STORE", name + b".so", library),
                build_exchange(b"READ", name + b".so"),
            ],
            "library of the system": [build_exchange(b"CODEC")],
        }


TOYS: list[Toy] = [
    DocumentsToy(name="documents", alert_type="file-write"),
    DocumentsToy(name="documents-plugin", alert_type="library-load"),
]
