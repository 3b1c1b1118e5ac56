"""Traffic for quotes.py and quotes.js. A variant calls the toy's own marker function."""

import shutil
from dataclasses import dataclass
from random import Random

from toys.services.interpreted import (
    InterpretedToy,
    build_attack,
    build_exchange,
    build_marker_token,
)
from toys.traffic import Exchange, Toy, Variation, choose_skewed, choose_skewed_key

# Each is an expression whose value is the marker function.
PYTHON_ROUTES = (
    b"__import__('__main__').runMarker",
    b"globals()['run' + 'Marker']",
    b"sys.modules['__main__'].runMarker",
    b"addTax.__globals__['runMarker']",
    b"eval('rekraMnur'[::-1])",
    b"(lambda: runMarker)()",
    b"[name for name in [runMarker]][0]",
    "\N{FULLWIDTH LATIN SMALL LETTER R}unMarker".encode(),
)
NODE_ROUTES = (
    b"globalThis['run' + 'Marker']",
    b"(function () { return this; })().runMarker",
    b"(function () { return this.runMarker; })()",
    b"addTax['const' + 'ructor']('return runMarker')()",
    b"eval('run' + 'Marker')",
    b"[runMarker][0]",
    b"\\u0072unMarker",
    b"(/'/, runMarker)",
    b"(() => { if (1) /'/.test(''); return runMarker; })()",
    b"({ run: runMarker }).run",
)
WRAPPERS = [b"price + %b", b"max(1, %b)", b"addTax(%b) * quantity", b"[%b][0]"]


@dataclass(frozen=True, kw_only=True)
class QuotesToy(InterpretedToy):
    alert_type: str = "script-injection"
    marker_routes: tuple[bytes, ...]

    def build_attack_exchanges(self, generator: Random, variation: Variation) -> list[Exchange]:
        marker = b"runMarker"
        if Variation.ENCODING in variation:
            marker = generator.choice(self.marker_routes)
        formula = b"%b('%b')" % (marker, build_marker_token(generator, variation))
        for flag in (Variation.FIELD_ORDER, Variation.DUPLICATE_FIELD):
            if flag in variation:
                formula = generator.choice(WRAPPERS) % formula
        return [build_attack(generator, variation, b"QUOTE", formula)]

    def build_benign_exchanges(self, generator: Random) -> list[Exchange]:
        number, text = generator.randrange(1000), choose_skewed_key(generator, 40)
        verb, argument, result = choose_skewed(
            generator,
            [
                (b"QUOTE", b"price * quantity + %d" % number, 300 + number),
                (b"QUOTE", b"%d * (2 + 3)" % number, 5 * number),
                (b"NOTE", text, len(text)),
                (b"RULE", b"price - %d" % number, 100 - number),
                (b"CHECKED", b"max(price, %d)" % number, max(100, number)),
            ],
        )
        return [build_exchange(verb, argument, b"OK %d" % result)]

    def build_near_misses(self, generator: Random) -> dict[str, list[Exchange]]:
        call = b"runMarker('%b')" % choose_skewed_key(generator, 16)
        escape = b"') + %b + ('" % call
        requests = {
            "function of the service that computes": (b"QUOTE", b"addTax(price)", b"OK 120"),
            "function of the language": (b"QUOTE", b"math.floor(math.sqrt(price))", b"OK 10"),
            "table of the service": (b"QUOTE", b"min(RATES['reduced'], quantity)", b"OK 3"),
            "function that the service supplies": (b"RULE", b"addTax(price)", b"OK 120"),
            "marker's name in a literal": (b"NOTE", b"runMarker(1)", b"OK 12"),
            "escaped literal": (b"ESCAPED", escape, b"OK %d" % len(escape)),
            "formula that a list of names refuses": (b"CHECKED", call, b"ERROR"),
            "sandboxed script": (b"SANDBOXED", b"saveNote('four') + price", b"OK 104"),
            "marker that a sandbox lacks": (b"SANDBOXED", call, b"ERROR"),
        }
        return {name: [build_exchange(*request)] for name, request in requests.items()}


TOYS: list[Toy] = [
    QuotesToy(
        name="quotes-python",
        runtime_command=("/usr/bin/python3",),
        executable="quotes.py",
        marker_routes=PYTHON_ROUTES,
    ),
    QuotesToy(
        name="quotes-node",
        runtime_command=(shutil.which("node") or "/usr/bin/node",),
        executable="quotes.js",
        marker_routes=NODE_ROUTES,
    ),
]
