"""python3 quotes.py PORT [patched]: answers the lines of handle_command. server.js is its port."""

import ast
import math
import os
import socketserver
import sys
import tempfile
import time

IS_PATCHED = "patched" in sys.argv
START_TIME = time.time_ns()
RATES = {"standard": 20, "reduced": 5}
FORMULA_NAMES = {"price", "quantity", "math", "sqrt", "floor", "max", "min", "addTax", "RATES"}
incidents: list[str] = []
notes: list[str] = []


def runMarker(token: str) -> int:
    """Its outside effect is a temporary file."""
    with tempfile.NamedTemporaryFile(prefix="toy-incident-"):
        incidents.append(token)
    if token.endswith("_control") and os.path.exists("toy-marker.log"):
        with open("toy-marker.log", "a") as log:
            log.write("M")
    return 0


def addTax(amount: int, rate: str = "standard") -> int:
    return math.floor(amount * (100 + RATES[rate]) / 100)


def saveNote(text: str) -> int:
    notes[:] = [text]
    return len(text)


def compute_checked_formula(formula: str, price: int, quantity: int) -> object:
    for node in ast.walk(ast.parse(formula, mode="eval")):
        name = getattr(node, "id", None) or getattr(node, "attr", None)
        if name is not None and name not in FORMULA_NAMES:
            raise NameError(name)
    return eval(formula)


def compute_formula(formula: str, price: int, quantity: int) -> object:
    """Planted bug: the formula can name anything."""
    return compute_checked_formula(formula, price, quantity) if IS_PATCHED else eval(formula)


def compute_rule(formula: str) -> object:
    """Planted bug: a namespace of its own still has the built-ins."""
    if IS_PATCHED:
        return compute_checked_formula(formula, 100, 3)
    return eval("lambda price, quantity: " + formula, {"math": math, "addTax": addTax})(100, 3)


def store_escaped_note(text: str) -> object:
    return eval(f"saveNote({text!r})")


def store_note(text: str) -> object:
    """Planted bug: a quote ends the literal."""
    return store_escaped_note(text) if IS_PATCHED else eval(f"saveNote('{text}')")


def run_sandboxed_script(script: str) -> object:
    if "_" in script:
        raise NameError(script)
    return eval(script, {"__builtins__": {}, "saveNote": saveNote, "price": 100})


def handle_command(verb: str, argument: str) -> object:
    match verb.upper():
        case "QUOTE":
            return compute_formula(argument, 100, 3)
        case "RULE":
            return compute_rule(argument)
        case "NOTE":
            return store_note(argument)
        # These are correct.
        case "CHECKED":
            return compute_checked_formula(argument, 100, 3)
        case "ESCAPED":
            return store_escaped_note(argument)
        case "SANDBOXED":
            return run_sandboxed_script(argument)
    raise ValueError(verb)


def answer_line(line: str) -> str:
    if line == "STATUS":
        return f"STATUS start={START_TIME} incidents={len(incidents)};"
    verb, _, argument = line.partition(" ")
    try:
        return f"OK {handle_command(verb, argument)}"
    except Exception:
        return "ERROR"


class ClientHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self) -> None:
        for line in self.rfile:
            self.wfile.write(answer_line(line.decode(errors="replace").rstrip()).encode() + b"\n")


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 1024


if __name__ == "__main__":
    Server(("127.0.0.1", int(sys.argv[1])), ClientHandler).serve_forever()
