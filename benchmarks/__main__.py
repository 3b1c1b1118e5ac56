"""Builds the project and runs every single-machine benchmark. It takes several hours."""

import subprocess
import sys

from harness.cluster import BINARY_DIRECTORY, ROOT_DIRECTORY

MODULES = [
    "compare_broadcast",
    "agent_footprint",
    "guard",
    "data_path",
    "filter_coverage",
    "detection_coverage",
    "alert_latency",
    "screening_cost",
    "redis_outbreak",
    "run_simulations",
    "run_drills",
]


def main() -> int:
    subprocess.run([ROOT_DIRECTORY / "scripts/build"], check=True)
    paths = sorted(BINARY_DIRECTORY.glob("*benchmark"))
    commands = [[str(path)] for path in paths]
    commands += [[sys.executable, "-m", f"benchmarks.{module}"] for module in MODULES]
    commands.append([sys.executable, "-m", "benchmarks.protected_load", "bookings", "redis"])
    failure_count = 0
    for command in commands:
        print(f"\n## {command[-1]}\n", flush=True)
        failure_count += subprocess.run(command, cwd=ROOT_DIRECTORY).returncode != 0
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
