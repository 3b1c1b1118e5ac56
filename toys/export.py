"""Write a toy's settings and sessions for the C++ client (drill/session_files.h).

toy.json describes the toy. Each line of KIND.jsonl is a session: an array of Exchange objects.
Bytes are hexadecimal.
"""

import argparse
import json
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path
from random import Random

from toys import list_bugs, load_all_toys
from toys.settings import format_settings
from toys.traffic import Exchange, Session, Toy, Variation

NEAR_MISS_SESSION_COUNT = 16


def encode_line(value: object) -> str:
    return json.dumps(value, default=lambda v: v.hex() if isinstance(v, bytes) else vars(v)) + "\n"


def write_sessions(directory: Path, kind: str, sessions: Iterable[Session]) -> None:
    with (directory / f"{kind}.jsonl").open("w") as file:
        file.writelines(encode_line(session.exchanges) for session in sessions)


def write_description(directory: Path, toy: Toy, toy_directory: Path) -> None:
    def format_config(patched: bool) -> str:
        settings = toy.get_service_settings(toy_directory, "", patched)
        del settings["listen"]
        return format_settings(settings)

    description = {
        "protocol": toy.protocol,
        "uses_tls": toy.uses_tls,
        "variables": toy.variables,
        "login_refusal": toy.login_refusal,
        "service_config": format_config(False),
        "patched_service_config": format_config(True),
        "backend_command": toy.get_backend_command(toy_directory),
        "can_run_marker": toy.can_run_marker(),
    }
    (directory / "toy.json").write_text(encode_line(description))
    status = vars(Exchange(toy.status_request)) | {"reply_pattern": toy.status_pattern.decode()}
    (directory / "status.jsonl").write_text(encode_line([status]))


def join_sessions(sessions: Iterable[Session]) -> Session:
    """Return one session that runs each of `sessions` on connections of its own."""
    exchanges: list[Exchange] = []
    for session in sessions:
        first_index = exchanges[-1].connection_index + 1 if exchanges else 0
        exchanges += [
            replace(exchange, connection_index=first_index + exchange.connection_index)
            for exchange in session.exchanges
        ]
    return Session(tuple(exchanges), "joined sessions")


def main() -> None:
    toys = load_all_toys()
    parser = argparse.ArgumentParser(prog="python3 -m toys.export", description=__doc__)
    parser.add_argument("toy", choices=toys, metavar="toy")
    parser.add_argument("toy_directory", type=Path, help="build/bin/toys")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=100, help="sessions of each kind")
    parser.add_argument("--variants", type=int, default=1, help="numbered variants of each bug")
    parser.add_argument("--bugs", type=int, default=1)
    options = parser.parse_args()
    toy, directory, seed = toys[options.toy], options.output_directory, options.seed
    bugs = list_bugs(toy)[: options.bugs]
    if len(bugs) < options.bugs:
        parser.error(f"toy={toy.name} has bug_count={len(bugs)}, expected {options.bugs}")

    write_description(directory, toy, options.toy_directory)
    write_sessions(directory, "benign", toy.generate_benign_sessions(seed, options.count))
    generator = Random(seed)
    near_misses = (toy.build_near_miss_sessions(generator) for _ in range(NEAR_MISS_SESSION_COUNT))
    write_sessions(directory, "near-misses", map(join_sessions, near_misses))
    for bug_index, bug in enumerate(bugs):
        variants_by_kind = {
            "numbered": bug.generate_variants(3 * seed, max(1, options.variants)),
            "crash": bug.generate_variants(3 * seed + 1, options.count),
            "marker": bug.generate_variants(3 * seed + 2, options.count, Variation.MARKER),
        }
        for kind, variants in variants_by_kind.items():
            write_sessions(directory, f"{kind}-variants-{bug_index}", variants)


if __name__ == "__main__":
    main()
