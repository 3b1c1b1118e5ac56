"""Print a toy's sessions for tests in other languages: one JSON array of hex messages per line."""

import argparse
import json

from toys import load_all_toys


def main() -> None:
    toys = load_all_toys()
    parser = argparse.ArgumentParser(prog="python3 -m toys", description=__doc__)
    parser.add_argument("toy", choices=toys)
    parser.add_argument("kind", choices=["trigger", "variants", "benign"])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=10)
    arguments = parser.parse_args()
    toy = toys[arguments.toy]
    sessions_by_kind = {
        "trigger": iter([toy.build_trigger()]),
        "variants": toy.generate_variants(arguments.seed, arguments.count),
        "benign": toy.generate_benign_sessions(arguments.seed, arguments.count),
    }
    for session in sessions_by_kind[arguments.kind]:
        print(json.dumps([message.hex() for message in session.get_messages()]))


if __name__ == "__main__":
    main()
