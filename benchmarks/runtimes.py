"""Measures detection and the live checks on the toys `orders`, `quotes-python` and `quotes-node`.

Usage: python3 -m benchmarks.runtimes latency|detection|overhead [TOY...] [--hooks]
The measures are those of benchmarks.effects. With --hooks, the hosts have `runtime_hooks`.
"""

import argparse
import tempfile
import time
from pathlib import Path

from benchmarks.effects import DATA_PATHS, measure_filter_ms, measure_session_microseconds
from benchmarks.protected_load.load import Load, SessionFiles
from harness.cluster import TOY_DIRECTORY
from tests.system.effect_toys import start_hosts
from tests.system.runtime_toys import TOYS
from toys.traffic import Toy


def run_trial(toy: Toy, data_path: str, seed: int, options: argparse.Namespace) -> object:
    settings = {"runtime_hooks": [toy.alert_type]} if options.hooks else {}
    host_count = 1 if options.measure == "overhead" else 2
    with tempfile.TemporaryDirectory() as name:
        path = SessionFiles(Path(name), toy, seed).write_sessions(toy, "benign", 5000)
        command = toy.get_command(TOY_DIRECTORY)
        with start_hosts(Path(name), data_path, command, host_count, **settings) as hosts:
            origin = hosts[0]
            if options.measure == "overhead":
                measure_session_microseconds(path, origin.port)  # The runtime compiles its code.
                before = measure_session_microseconds(path, origin.port)
                assert measure_filter_ms(toy, origin, origin, seed) is not None
                return before, measure_session_microseconds(path, origin.port)
            load = None
            if options.measure == "detection":
                load = Load(path, origin.port, concurrency=4)
            time.sleep(2)  # The replicas start.
            milliseconds = measure_filter_ms(toy, origin, hosts[1], seed)
            if load:
                print(f"  requests_per_second={load.finish()['requests_per_second']:.0f}")
            return milliseconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=["latency", "detection", "overhead"])
    parser.add_argument("toys", nargs="*", default=list(TOYS))
    parser.add_argument("--data-paths", nargs="+", default=DATA_PATHS)
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--hooks", action="store_true")
    options = parser.parse_args()
    for name in options.toys:
        for data_path in options.data_paths:
            trials = range(options.trials)
            results = [run_trial(TOYS[name], data_path, seed, options) for seed in trials]
            print(options.measure, name, data_path, results, flush=True)


if __name__ == "__main__":
    main()
