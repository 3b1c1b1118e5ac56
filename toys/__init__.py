"""Traffic generators for the toy services. See README.md."""

import importlib
from pathlib import Path

from toys.traffic import Toy


def load_toys() -> dict[str, Toy]:
    """Return every entry of TOYS in toys/*/traffic.py, keyed by name."""
    toys: dict[str, Toy] = {}
    for path in sorted(Path(__file__).parent.glob("*/traffic.py")):
        module = importlib.import_module(f"toys.{path.parent.name}.traffic")
        toys.update({toy.name: toy for toy in module.TOYS})
    return toys
