#!/usr/bin/python3
"""Runs clang-tidy on each source that has not passed with exactly the same inputs before.

The inputs are clang-tidy's version and configuration, the compile command, and the content of
every included file. Paths are relative to the checkout, so all checkouts share their results.
"""

import argparse
import functools
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT_DIRECTORY = Path.cwd()
CACHE_DIRECTORY = (
    Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "tocsin/clang-tidy"
)
COMMON_ARGUMENTS = [
    "--quiet",
    "--extra-arg=-Wno-unknown-warning-option",
    "--extra-arg=-fno-caret-diagnostics",
]


@functools.cache
def hash_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def describe_inputs(entry: dict[str, str]) -> list[str] | None:
    """Describe one entry of compile_commands.json. Return None if an include is missing."""
    command = shlex.split(entry["command"])
    output_index = command.index("-o")
    del command[output_index : output_index + 2]
    result = subprocess.run(
        [*command, "-M"], cwd=entry["directory"], capture_output=True, text=True
    )
    if result.returncode != 0:
        return None
    paths = shlex.split(result.stdout.replace("\\\n", " "))[1:]
    return command + [f"{path}={hash_file(Path(entry['directory'], path))}" for path in paths]


def get_marker_path(settings: list[str], entries: list[dict[str, str]]) -> Path | None:
    """Return the file that records a pass, or None if the inputs are unknown."""
    descriptions = [describe_inputs(entry) for entry in entries]
    if not descriptions or None in descriptions:
        return None
    text = repr([settings, descriptions]).replace(str(ROOT_DIRECTORY), "")
    return CACHE_DIRECTORY / hashlib.sha256(text.encode()).hexdigest()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("-p", dest="build_directory", type=Path, required=True)
    parser.add_argument("sources", nargs="*", type=Path)
    options, tidy_arguments = parser.parse_known_args()
    command = ["clang-tidy", "-p", str(options.build_directory), *COMMON_ARGUMENTS, *tidy_arguments]
    version = subprocess.check_output(["clang-tidy", "--version"], text=True).splitlines()[0]
    entries: dict[Path, list[dict[str, str]]] = {}
    for entry in json.loads((options.build_directory / "compile_commands.json").read_text()):
        entries.setdefault(Path(entry["file"]).resolve(), []).append(entry)
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)

    def check_source(source: Path) -> bool:
        configurations = [parent / ".clang-tidy" for parent in source.parents]
        settings = [version, *command, *map(hash_file, filter(Path.exists, configurations))]
        marker_path = get_marker_path(settings, entries.get(source.resolve(), []))
        if marker_path is not None and marker_path.exists():
            return True
        result = subprocess.run([*command, source], capture_output=True, text=True)
        if result.returncode != 0:
            print(result.stdout + result.stderr, end="", flush=True)
        elif marker_path is not None:
            marker_path.touch()
        return result.returncode == 0

    job_count = int(os.environ.get("JOB_COUNT", len(os.sched_getaffinity(0))))
    # Large files first, so that no long job runs alone at the end.
    sources = sorted(options.sources, key=os.path.getsize, reverse=True)
    with ThreadPoolExecutor(job_count) as executor:
        return 0 if all(list(executor.map(check_source, sources))) else 1


if __name__ == "__main__":
    sys.exit(main())
