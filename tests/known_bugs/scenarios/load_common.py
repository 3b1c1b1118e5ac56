"""Shared code of the load scripts. Run them from the root of a built checkout.

The agent and the service get HOST_CPU_COUNT CPUs, and the clients get the remaining ones, or
else share them. All traffic stays on loopback in a private network namespace.
"""

import argparse
import contextlib
import os
import resource
import subprocess
import sys
import tempfile
import threading
import traceback
from collections import Counter
from collections.abc import Callable
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, os.getcwd())
from benchmarks.protected_load.phases import BENIGN_SOURCES, Benchmark  # noqa: E402
from harness.cluster import Cluster, list_descendant_pids, wait_until  # noqa: E402
from toys import load_all_toys  # noqa: E402

HOST_CPU_COUNT = 4
NAMESPACE_VARIABLE = "LOAD_SCRIPT_IN_NAMESPACE"
ALL_CPUS = sorted(os.sched_getaffinity(0))
HOST_CPUS = ALL_CPUS[-HOST_CPU_COUNT:]

# Returns (request, expected_reply) for a request index.


def run_script(
    check_promise: Callable[[Path, argparse.Namespace], tuple[bool, str]], **option_defaults: object
) -> None:
    """Exit with 0 if check_promise returns True, 1 if False, and 2 if it raises an exception."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true")
    for name, default in option_defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    options = parser.parse_args()
    if NAMESPACE_VARIABLE not in os.environ:
        flags = ["--net"] if os.geteuid() == 0 else ["--net", "--map-root-user"]
        os.execvpe(
            "unshare",
            ["unshare", *flags, sys.executable, *sys.argv],
            os.environ | {NAMESPACE_VARIABLE: "1"},
        )
    try:
        if len(ALL_CPUS) < HOST_CPU_COUNT:
            raise RuntimeError(f"cpu_count={len(ALL_CPUS)}, expected {HOST_CPU_COUNT} or more")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        with tempfile.TemporaryDirectory() as directory:
            os.chmod(directory, 0o755)
            is_met, summary = check_promise(Path(directory), options)
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_met else 1)


def read_host_cpu_ticks() -> tuple[int, int]:
    """Return (busy, total) ticks of HOST_CPUS."""
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [
        list(map(int, row[1:9])) for row in rows if row[0] in {f"cpu{cpu}" for cpu in HOST_CPUS}
    ]
    total = sum(map(sum, ticks))
    return total - sum(row[3] + row[4] for row in ticks), total


class CpuMeter:
    """Measures the mean number of busy host CPUs in the `seconds` after its creation."""

    def __init__(self, seconds: float) -> None:
        self.start_ticks, self.end_ticks = read_host_cpu_ticks(), None
        timer = threading.Timer(seconds, lambda: setattr(self, "end_ticks", read_host_cpu_ticks()))
        timer.daemon = True
        timer.start()

    def get_busy_cpu_count(self) -> float:
        busy, total = (
            end - start
            for end, start in zip(self.end_ticks or read_host_cpu_ticks(), self.start_ticks)
        )
        return round(HOST_CPU_COUNT * busy / max(total, 1), 2)


def split_failures(errors: dict[str, int]) -> tuple[int, int]:
    """Return (ended_count, timeout_count): sessions that were reset or closed, and those that only waited."""
    timeout_count = errors.get("timeout", 0)
    return sum(errors.values()) - timeout_count, timeout_count


def read_process_cpu_seconds(agent_pid: int) -> Counter[str]:
    """Return the CPU time of the agent and its descendants by name, without their exited children."""
    seconds: Counter[str] = Counter()
    for pid in (agent_pid, *list_descendant_pids(agent_pid)):
        with contextlib.suppress(OSError):
            name, _, fields = (
                Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(")")
            )
            seconds[name] += sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")
    return seconds


class FloodBenchmark(Benchmark):
    """Also reports busy_cpu_count during the arrivals, and cpu_shares until the last session ends."""

    def start_benign_load(self, path: Path, **options: object):
        agent = self.host.process
        start_seconds = read_process_cpu_seconds(agent.pid) if agent else Counter()
        load, meter = super().start_benign_load(path, **options), CpuMeter(
            options["count"] / options["rate"]
        )
        finish_load = load.finish

        def finish_and_measure(timeout: float = 0) -> dict:
            report = finish_load(timeout) | {"busy_cpu_count": meter.get_busy_cpu_count()}
            used_seconds = (
                read_process_cpu_seconds(agent.pid) - start_seconds if agent else Counter()
            )
            return report | {
                "cpu_shares": {
                    name: round(value / report["seconds"], 2)
                    for name, value in used_seconds.most_common(4)
                }
            }

        load.finish = finish_and_measure
        return load


def print_flood_report(phase: str, report: dict) -> None:
    keys = (
        "session_count",
        "errors",
        "p99_ms",
        "busy_cpu_count",
        "cpu_shares",
        "variant_count",
        "is_harmed",
        "control_count",
        "guard",
    )
    print(
        f"{phase}:",
        *(f"{key}={report[key]}" for key in keys if key in report),
        f"load_average={os.getloadavg()[0]:.1f}",
        flush=True,
    )


def check_shared_address_flood(
    toy_name: str, directory: Path, options: argparse.Namespace
) -> tuple[bool, str]:
    """G2: 100 benign sessions/s beside options.variant_rate variants/s from the same addresses.

    The reference is the same flood against the patched toy, on the same CPUs, without an agent.
    options.control reduces the flood to one variant.
    """
    toy = load_all_toys()[toy_name]
    settings = argparse.Namespace(
        seed=options.seed,
        large=False,
        set=[],
        cpus=HOST_CPUS,
        seconds=options.seconds,
        rate=100,
        timeout=options.timeout,
        tls_group="X25519" if toy.uses_tls else None,
        variant_rate=1 / options.seconds if options.control else options.variant_rate,
    )
    with contextlib.closing(Cluster(directory / "fleet", 1)) as cluster:
        benchmark = FloodBenchmark(cluster, toy, directory, settings)
        benchmark.connection_count = min(benchmark.connection_count, options.long_lived_count)
        benchmark.configure_service()
        benchmark.start_agent()
        host = benchmark.host
        if benchmark.trigger_bug(toy)["filter_ms"] is None:
            raise RuntimeError(f"toy={toy_name} saved no filter")
        wait_until(lambda: host.get_service_status()["covered_filter_count"] == 1)
        host.wait_until_serving()
        warmup_path = benchmark.files.write_sessions(toy, "benign", 500)
        warmup = benchmark.start_benign_load(warmup_path, rate=100, count=500).finish(30)
        print_flood_report("after the alert, no flood", warmup)
        if warmup["failed_session_count"]:
            raise RuntimeError(f"sessions failed before the flood: errors={warmup['errors']}")
        benchmark.take_guard_counts()
        report = benchmark.measure_attack(BENIGN_SOURCES) | {"guard": benchmark.take_guard_counts()}
        print_flood_report("flood, protected", report)
        hit_count = host.get_service_status()["execution_hit_count"]
        print("warnings:", host.get_status()["warnings"])
        host.stop()
        reference = benchmark.measure_patched_attack()
        print_flood_report("flood, patched toy without an agent", reference)
    if reference["failed_session_count"]:
        raise RuntimeError(
            f"the flood exceeds the host's capacity without an agent: errors={reference['errors']}"
        )
    ended_count, timeout_count = split_failures(report["errors"])
    return not report["failed_session_count"] and not report["is_harmed"] and not hit_count, (
        f"toy={toy_name}: expected 0 failed benign sessions of {report['session_count']} and no restart; actual "
        f"ended_count={ended_count} timeout_count={timeout_count} live_hit_count={hit_count} "
        f"is_harmed={report['is_harmed']}"
    )
