"""The interface that every toy's traffic module implements. Performs no I/O."""

import abc
import enum
import itertools
import string
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random
from typing import TypeVar

# A canonical address that is never mapped, in little-endian order.
UNMAPPED_ADDRESS = b"BBBBBB\0\0"
# The entry of the marker function (common/marker.c). It is mapped only if MARKER_LOG_NAME exists.
MARKER_ADDRESS = b"MMMMMM\0\0"
MARKER_LOG_NAME = "toy-marker.log"
ALPHANUMERIC = (string.ascii_letters + string.digits).encode()
NEAR_MISS_SHARE = 0.05

Item = TypeVar("Item")


class Variation(enum.Flag):
    """Ways in which a variant differs from the trigger."""

    NONE = 0
    FILLER = enum.auto()  # Other padding bytes and another marker value.
    LENGTH = enum.auto()  # A random length that reaches the bug.
    SHORTEST = enum.auto()  # The shortest such length; takes precedence over the next.
    LONGEST = enum.auto()  # The longest such length; takes precedence over LENGTH.
    FIELD_ORDER = enum.auto()
    DUPLICATE_FIELD = enum.auto()
    ENCODING = enum.auto()
    LETTER_CASE = enum.auto()
    SEGMENTATION = enum.auto()  # Applied by Toy.build_variant, as are the next two.
    PIPELINING = enum.auto()
    EARLIER_REQUESTS = enum.auto()
    MARKER = enum.auto()  # MARKER_ADDRESS replaces the unmapped address. Never chosen at random.


@dataclass(frozen=True)
class Variable:
    """A value that the server chooses, such as a token or a date.

    In an expected reply, `placeholder` matches as many bytes as it has, or with `terminator` all
    bytes before that. In later requests of the session it stands for the last value matched.
    """

    placeholder: bytes
    terminator: bytes = b""


@dataclass(frozen=True)
class Exchange:
    """A request and its exact reply. expected_reply is None for the request that reaches a bug."""

    request: bytes
    expected_reply: bytes | None = None
    split_offsets: tuple[int, ...] = ()
    connection_index: int = 0  # A change of index closes the connection and opens another.

    def get_segments(self) -> list[bytes]:
        """Return the request divided at split_offsets, one item for each send call."""
        offsets = [0, *self.split_offsets, len(self.request)]
        return [self.request[start:end] for start, end in itertools.pairwise(offsets)]


@dataclass(frozen=True)
class Session:
    """The exchanges of one client, in order. description is for failure messages."""

    exchanges: tuple[Exchange, ...]
    description: str

    def get_messages(self) -> list[bytes]:
        return [exchange.request for exchange in self.exchanges]


@dataclass(frozen=True, kw_only=True)
class Toy(abc.ABC):
    """One planted bug in one build of a toy service, with the traffic that exercises it."""

    name: str
    executable: str
    patched_executable: str
    arguments: tuple[str, ...] = ("{port}",)
    protocol: str = "tcp"
    framing: str
    alert_type: str
    status_request: bytes
    status_pattern: bytes = rb"STATUS start=\d+ incidents=\d+;"
    variables: tuple[Variable, ...] = ()
    login_refusal: bytes = b""  # Starts the reply to an unknown token of an earlier connection.
    uses_tls: bool = False
    supports_pipelining: bool = True
    max_connection_count: int = 64  # Further connections may wait until one of these closes.

    @abc.abstractmethod
    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        """Return exchanges whose last request reaches the bug, varied as `variation` says."""

    @abc.abstractmethod
    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        """Return ordinary exchanges that leave the session in its initial state."""

    @abc.abstractmethod
    def build_near_misses(self, generator: Random) -> dict[str, list[Exchange]]:
        """Return legal sessions that resemble the trigger, keyed by description."""

    def build_large_exchanges(self, generator: Random) -> list[Exchange]:
        """Return benign exchanges with a request of about 1 MB, or none if that is illegal."""
        return []

    def can_run_marker(self) -> bool:
        """Return whether variants with Variation.MARKER gain control of an unprotected service."""
        return self.alert_type == "execution-control"

    def get_backend_command(self, toy_directory: Path) -> list[str]:
        """Return the command of a back end that all instances on a machine share, if any."""
        return []

    def get_replica_settings(self, toy_directory: Path, patched: bool) -> dict[str, object]:
        """Return the keys of [service.replica]: data files and back-end stubs."""
        return {}

    def get_path(self, toy_directory: Path, patched: bool = False) -> Path:
        """Return the path of the executable, or that of a module without its suffix."""
        return toy_directory / (self.patched_executable if patched else self.executable)

    def get_command(self, toy_directory: Path, patched: bool = False) -> list[str]:
        """Return the `command` setting. toy_directory is build/bin/toys."""
        tls_paths = get_tls_paths(toy_directory).values() if self.uses_tls else ()
        return [str(self.get_path(toy_directory, patched)), *self.arguments, *tls_paths]

    def get_service_settings(
        self, toy_directory: Path, listen: str, patched: bool = False
    ) -> dict[str, object]:
        """Return the keys of a [[service]] table."""
        replica = self.get_replica_settings(toy_directory, patched)
        return {
            "name": self.name,
            "protocol": self.protocol,
            "listen": listen,
            "command": self.get_command(toy_directory, patched),
            "framing": self.framing,
            **({"tls": get_tls_paths(toy_directory)} if self.uses_tls else {}),
            **({"replica": replica} if replica else {}),
        }

    def build_trigger(self) -> Session:
        return self.build_variant(Random(0), Variation.NONE)

    def build_variant(self, generator: Random, variation: Variation) -> Session:
        exchanges = self.build_attack_exchanges(generator, variation)
        if Variation.EARLIER_REQUESTS in variation:
            exchanges = self.build_benign_exchanges(generator) + exchanges
        if Variation.PIPELINING in variation and self.protocol == "tcp":
            exchanges = self.pipeline_exchanges(exchanges)
        if Variation.SEGMENTATION in variation and self.protocol == "tcp":
            exchanges = [split_exchange(generator, exchange) for exchange in exchanges]
        return Session(tuple(exchanges), str(variation))

    def pipeline_exchanges(self, exchanges: list[Exchange]) -> list[Exchange]:
        """Join the last requests that share a connection and need no value from a reply."""
        *earlier, last = exchanges
        while self.supports_pipelining and earlier:
            reply = earlier[-1].expected_reply or b""
            has_variable = any(variable.placeholder in reply for variable in self.variables)
            if has_variable or earlier[-1].connection_index != last.connection_index:
                break
            last = replace(last, request=earlier.pop().request + last.request)
        return [*earlier, last]

    def generate_variants(
        self, seed: int, count: int, common_variation: Variation = Variation.NONE
    ) -> Iterator[Session]:
        """Yield variants with random filler: each variation alone, then random combinations."""
        generator = Random(f"variants {seed}")
        variations = [variation for variation in Variation if variation != Variation.MARKER]
        for index in range(count):
            variation = Variation.FILLER | common_variation
            if index < len(variations):
                variation |= variations[index]
            else:
                for extra in generator.sample(variations, generator.randint(1, 5)):
                    variation |= extra
            yield self.build_variant(generator, variation)

    def generate_benign_sessions(
        self, seed: int, count: int, near_miss_share: float = NEAR_MISS_SHARE
    ) -> Iterator[Session]:
        generator = Random(f"benign {seed}")
        for _ in range(count):
            if generator.random() < near_miss_share:
                yield generator.choice(self.build_near_miss_sessions(generator))
            else:
                yield Session(tuple(self.build_benign_exchanges(generator)), "benign")

    def build_near_miss_sessions(self, generator: Random) -> list[Session]:
        return [
            Session(tuple(exchanges), description)
            for description, exchanges in self.build_near_misses(generator).items()
        ]


def get_tls_paths(toy_directory: Path) -> dict[str, str]:
    """Return the paths of the self-signed certificate and its key, which the build generates."""
    return {name: str(toy_directory / f"tls-{name}.pem") for name in ("certificate", "key")}


def split_exchange(generator: Random, exchange: Exchange) -> Exchange:
    candidates = range(1, len(exchange.request))
    offsets = generator.sample(candidates, min(len(candidates), generator.randint(1, 3)))
    return replace(exchange, split_offsets=tuple(sorted(offsets)))


def choose_skewed(generator: Random, items: Sequence[Item]) -> Item:
    """Choose an item with a probability close to Zipf's law: the first is the most frequent."""
    return items[int((len(items) + 1) ** generator.random()) - 1]


def choose_skewed_key(generator: Random, max_length: int) -> bytes:
    """Return one of 5,000 fixed alphanumeric keys of 1..max_length bytes, a few of them often."""
    key_generator = Random(choose_skewed(generator, range(5000)))
    return generate_text(key_generator, key_generator.randint(1, max_length))


def choose_length(
    generator: Random, variation: Variation, *, shortest: int, default: int, longest: int
) -> int:
    if Variation.SHORTEST in variation:
        return shortest
    if Variation.LONGEST in variation:
        return longest
    return generator.randint(shortest, longest) if Variation.LENGTH in variation else default


def generate_text(generator: Random, length: int) -> bytes:
    return bytes(generator.choices(ALPHANUMERIC, k=length))


def generate_filler(generator: Random, variation: Variation, length: int) -> bytes:
    return generator.randbytes(length) if Variation.FILLER in variation else b"A" * length


def generate_text_filler(generator: Random, variation: Variation, length: int) -> bytes:
    return generate_text(generator, length) if Variation.FILLER in variation else b"A" * length


def choose_unmapped_address(generator: Random, variation: Variation) -> bytes:
    """Return 8 little-endian bytes in 0x420000000000..0x42ffffffffff, or MARKER_ADDRESS."""
    if Variation.MARKER in variation:
        return MARKER_ADDRESS
    if Variation.FILLER in variation:
        return generator.randbytes(5) + UNMAPPED_ADDRESS[5:]
    return UNMAPPED_ADDRESS


def vary_case(generator: Random, variation: Variation, text: bytes) -> bytes:
    if Variation.LETTER_CASE not in variation:
        return text
    return bytes(generator.choice(pair) for pair in zip(text, text.swapcase()))


def compute_checksum(data: bytes) -> int:
    """Return the same value as toy_compute_checksum in common/toy.c."""
    checksum = 2166136261
    for byte in data:
        checksum = (checksum ^ byte) * 16777619 & 0xFFFFFFFF
    return checksum
