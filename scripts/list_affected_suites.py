#!/usr/bin/python3
"""Prints the unit test suites that a change of the given paths can affect."""

import re
import sys
from collections.abc import Iterable
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]


def read_dependencies() -> dict[str, list[str]]:
    """Return the modules that each one may include. Each follows all of those."""
    text = (ROOT_DIRECTORY / "cmake/modules.cmake").read_text()
    declarations = re.findall(r"^check_module\((?:src/)?([^)]*)\)", text, re.MULTILINE)
    return {
        name: ["common", "platform", *dependencies]
        for name, *dependencies in map(str.split, declarations)
    }


def list_affected_suites(paths: Iterable[str]) -> list[str]:
    suites = {
        path.parent.name
        for path in ROOT_DIRECTORY.glob("tests/*/CMakeLists.txt")
        if "tocsin_add_tests(" in path.read_text()
    }
    modules, changed_suites = set(), set()
    for path in paths:
        if path.startswith(("cmake/", "CMakeLists.txt", "tests/support/", "toys/")):
            return sorted(suites)
        parts = Path(path).parts
        if parts[0] == "tests":
            changed_suites.add(parts[1])
        else:
            modules.add(parts[1] if parts[0] == "src" else parts[0])
    for name, dependencies in read_dependencies().items():
        if modules.intersection(dependencies):
            modules.add(name)
    return sorted(suites & (modules | changed_suites))


if __name__ == "__main__":
    for suite in list_affected_suites(sys.argv[1:]):
        print(suite)
