"""Traffic for spoolerd: text lines, stateful, with system() on every benign request."""

from random import Random

from toys.traffic import (
    Exchange,
    Toy,
    Variation,
    choose_length,
    choose_skewed,
    choose_skewed_key,
    generate_text_filler,
    vary_case,
)

# Names no program, so the shell only reports that it is not found.
TOKEN_PREFIX = b"toy_marker_"
# Each template ends the quoted title and makes the token a command word.
TOKEN_TEMPLATES = [b"';%b '", b"'&&%b '", b"'|%b '", b"'$(%b)'", b"'`%b`'", b"'; %b #"]


def build_exchange(verb: bytes, argument: bytes) -> Exchange:
    keyword = {b"PRINT": b"queued", b"NOTE": b"noted", b"SET": b"set"}[verb]
    return Exchange(b"%b %b\n" % (verb, argument), b"%b %b\n" % (keyword, argument))


def build_title(generator: Random, variation: Variation) -> bytes:
    length = choose_length(generator, variation, shortest=0, default=12, longest=200)
    templates = TOKEN_TEMPLATES if Variation.FILLER in variation else TOKEN_TEMPLATES[:1]
    token = TOKEN_PREFIX + generate_text_filler(generator, variation, 8)
    return generate_text_filler(generator, variation, length) + generator.choice(templates) % token


class SpoolerToy(Toy):
    """A quote in a PRINT title ends the shell string, unless the session is in draft mode."""

    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        title = build_title(generator, variation)
        options = []
        if Variation.DUPLICATE_FIELD in variation:
            options += [b"draft", b"final"]
        if Variation.FIELD_ORDER in variation:
            options.insert(generator.randint(0, len(options)), choose_skewed_key(generator, 20))
        if Variation.ENCODING in variation:
            options.insert(generator.randint(0, len(options)), b"hex")
            title = vary_case(generator, variation, title.hex().encode())
        exchanges = [
            build_exchange(b"SET", vary_case(generator, variation, option)) for option in options
        ]
        return exchanges + [Exchange(vary_case(generator, variation, b"PRINT ") + title + b"\n")]

    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        exchanges = []
        for _ in range(choose_skewed(generator, range(1, 7))):
            word_count = choose_skewed(generator, range(1, 5))
            title = b" ".join(choose_skewed_key(generator, 16) for _ in range(word_count))
            exchanges.append(build_exchange(choose_skewed(generator, [b"PRINT", b"NOTE"]), title))
        return exchanges

    def build_near_misses(self, generator: Random) -> dict[str, list[Exchange]]:
        trigger_title = build_title(generator, Variation.NONE)
        return {
            "longest legal title": [build_exchange(b"PRINT", b"A" * 504)],
            "shell syntax inside the quotes": [
                build_exchange(b"PRINT", trigger_title.replace(b"'", b"") + b"| $(a) `b` && c")
            ],
            "quotes around an ordinary argument": [build_exchange(b"PRINT", b'the "blue" form')],
            "trigger under a safe verb": [build_exchange(b"NOTE", trigger_title)],
            "trigger in draft mode": [
                build_exchange(b"SET", b"draft"),
                build_exchange(b"PRINT", trigger_title),
            ],
        }


TOYS: list[Toy] = [
    SpoolerToy(
        name="spooler",
        executable="spoolerd",
        patched_executable="spoolerd-patched",
        framing="line",
        alert_type="function-argument",
        status_request=b"STATUS\n",
    )
]
