"""Traffic generators for the toy services. See README.md."""

import importlib
from pathlib import Path

from toys.traffic import Toy


def load_toys(package: str = "toys") -> dict[str, Toy]:
    """Return every entry of TOYS in the package's */traffic.py, keyed by name."""
    toys: dict[str, Toy] = {}
    directory = Path(__file__).parents[1].joinpath(*package.split("."))
    for path in sorted(directory.glob("*/traffic.py")):
        module = importlib.import_module(f"{package}.{path.parent.name}.traffic")
        toys.update({toy.name: toy for toy in module.TOYS})
    return toys


def load_all_toys() -> dict[str, Toy]:
    """Return the basic toys and those in services/ and held_out/."""
    return load_toys() | load_toys("toys.services") | load_toys("toys.held_out")


def list_bugs(toy: Toy) -> list[Toy]:
    """Return `toy`, and then the toys for the other bugs of the same build."""
    command = toy.get_command(Path())
    others = (other for other in load_all_toys().values() if other.name != toy.name)
    return [toy, *(other for other in others if other.get_command(Path()) == command)]
