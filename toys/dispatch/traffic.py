"""Traffic for dispatchd: stateful text lines after a server greeting."""

from collections.abc import Iterator
from dataclasses import replace
from random import Random

from toys.traffic import (
    NEAR_MISS_SHARE,
    Exchange,
    Session,
    Toy,
    Variation,
    choose_length,
    choose_skewed,
    choose_skewed_key,
    compute_checksum,
    generate_text_filler,
    vary_case,
)

ITINERARY_BYTES = 200
MAX_STOPS = 24
STOP_BYTES = 41  # The longest name and its separator.
GREETING = Exchange(b"", b"220 dispatchd ready\r\n")
RESET = Exchange(b"RESET\r\n", b"250 reset\r\n")


def prepend_greeting(session: Session) -> Session:
    if session.exchanges[0] == GREETING:
        return session
    return replace(session, exchanges=(GREETING, *session.exchanges))


def escape_name(generator: Random, name: bytes, escaped_share: float) -> bytes:
    return b"".join(
        b"=%02X" % byte if generator.random() < escaped_share else bytes([byte]) for byte in name
    )


def build_vehicle_exchange(vehicle: int) -> Exchange:
    return Exchange(b"VEHICLE %d\r\n" % vehicle, b"250 vehicle %d\r\n" % vehicle)


def build_stops_exchange(names: list[bytes]) -> Exchange:
    return Exchange(b"STOPS %b\r\n" % b",".join(names), b"250 added\r\n")


def build_note_exchange(text: bytes) -> Exchange:
    return Exchange(b"NOTE %b\r\n" % text, b"250 noted %d\r\n" % compute_checksum(text))


def build_commit_exchange(names: list[bytes], vehicle: int = 0) -> Exchange:
    itinerary = b"".join(name + b";" for name in names)
    return Exchange(b"COMMIT\r\n", b"250 vehicle %d via %b\r\n" % (vehicle, itinerary))


def generate_names(generator: Random, variation: Variation, itinerary_length: int) -> list[bytes]:
    """Return names that take itinerary_length bytes with one separator each."""
    count = generator.randint(-(-itinerary_length // STOP_BYTES), MAX_STOPS)
    lengths = ((itinerary_length + index) // count - 1 for index in range(count))
    return [generate_text_filler(generator, variation, length) for length in lengths]


def vary_verb_case(generator: Random, variation: Variation, exchange: Exchange) -> Exchange:
    verb, separator, argument = exchange.request.partition(b" ")
    return replace(exchange, request=vary_case(generator, variation, verb) + separator + argument)


class DispatchToy(Toy):
    """COMMIT joins the stops of earlier lines in a buffer of ITINERARY_BYTES."""

    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        longest = MAX_STOPS * STOP_BYTES
        length = choose_length(
            generator, variation, shortest=ITINERARY_BYTES, default=260, longest=longest
        )
        names = generate_names(generator, variation, length)
        if Variation.ENCODING in variation:
            names = [escape_name(generator, name, generator.random()) for name in names]
        exchanges = [build_vehicle_exchange(7)]
        if Variation.DUPLICATE_FIELD in variation:
            exchanges.append(build_vehicle_exchange(generator.randrange(1000)))
        while names:
            count = generator.randint(1, 4) if Variation.DUPLICATE_FIELD in variation else 8
            exchanges.append(build_stops_exchange(names[:count]))
            names = names[count:]
        if Variation.FIELD_ORDER in variation:
            exchanges.append(build_note_exchange(choose_skewed_key(generator, 80)))
            generator.shuffle(exchanges)
        exchanges.append(Exchange(b"COMMIT\r\n"))
        return [vary_verb_case(generator, variation, exchange) for exchange in exchanges]

    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        vehicle = choose_skewed(generator, range(1, 400))
        exchanges = [build_vehicle_exchange(vehicle)]
        tour_names = []
        for _ in range(choose_skewed(generator, range(1, 4))):
            name_count = choose_skewed(generator, range(1, 4))
            names = [choose_skewed_key(generator, 20) for _ in range(name_count)]
            escaped_names = [escape_name(generator, name, 0.02) for name in names]
            exchanges.append(build_stops_exchange(escaped_names))
            tour_names += names
        if generator.random() < 0.2:
            exchanges.append(build_note_exchange(choose_skewed_key(generator, 120)))
        return exchanges + [build_commit_exchange(tour_names, vehicle)]

    def build_near_misses(self, generator: Random) -> dict[str, list[Exchange]]:
        longest = generate_names(generator, Variation.FILLER, ITINERARY_BYTES - 1)
        escaped = [escape_name(generator, name, 1.0) for name in longest]
        longest_tour = [build_stops_exchange(longest), build_commit_exchange(longest)]
        uncommitted = self.build_attack_exchanges(Random(0), Variation.NONE)[:-1]
        oversized = b",".join(generate_names(generator, Variation.NONE, 260))
        empty_commit = build_commit_exchange([])
        return {
            "longest legal tour": longest_tour,
            "longest legal tour, escaped": [build_stops_exchange(escaped), longest_tour[-1]],
            "two longest legal tours": longest_tour * 2,
            "trigger under a safe verb": [build_note_exchange(oversized), empty_commit],
            "trigger without COMMIT": uncommitted,
            "trigger with RESET before COMMIT": [*uncommitted, RESET, empty_commit],
        }

    def build_variant(self, generator: Random, variation: Variation) -> Session:
        session = super().build_variant(generator, variation)
        # A pipelining client does not wait for the greeting.
        return session if Variation.PIPELINING in variation else prepend_greeting(session)

    def generate_benign_sessions(
        self, seed: int, count: int, near_miss_share: float = NEAR_MISS_SHARE
    ) -> Iterator[Session]:
        for session in super().generate_benign_sessions(seed, count, near_miss_share):
            # A long-lived connection still has the uncommitted tour of its previous session.
            requests = prepend_greeting(session).exchanges[1:]
            yield replace(session, exchanges=(GREETING, RESET, *requests))

    def build_near_miss_sessions(self, generator: Random) -> list[Session]:
        return list(map(prepend_greeting, super().build_near_miss_sessions(generator)))


TOYS: list[Toy] = [
    DispatchToy(
        name="dispatch",
        executable="dispatchd",
        patched_executable="dispatchd-patched",
        max_connection_count=8,
        framing="line",
        alert_type="buffer-overflow",
        status_request=b"STATUS\r\n",
    )
]
