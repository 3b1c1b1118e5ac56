"""Shared code of the load scripts. Run them from the root of a built checkout.

The agent and the service get HOST_CPU_COUNT CPUs, and the clients get the remaining ones, or
else share them. All traffic stays on loopback in a private network namespace.
"""

import argparse
import asyncio
import contextlib
import os
import random
import resource
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, os.getcwd())
from benchmarks.protected_load.phases import BENIGN_SOURCES, Benchmark  # noqa: E402
from harness.cluster import Cluster, Host, list_descendant_pids, wait_until  # noqa: E402
from toys import load_all_toys  # noqa: E402

HOST_CPU_COUNT = 4
SESSION_TIMEOUT_SECONDS = 5
NAMESPACE_VARIABLE = "LOAD_SCRIPT_IN_NAMESPACE"
ALL_CPUS = sorted(os.sched_getaffinity(0))
HOST_CPUS, CLIENT_CPUS = ALL_CPUS[-HOST_CPU_COUNT:], ALL_CPUS[:-HOST_CPU_COUNT] or ALL_CPUS

REQUESTS_PER_SESSION = 6
# Returns (request, expected_reply) for a request index.
ExchangeBuilder = Callable[[int], tuple[bytes, bytes]]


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


def compile_service(directory: Path, name: str, source: str, *flags: str) -> Path:
    subprocess.run(
        [
            "gcc",
            "-O2",
            "-pthread",
            "-fno-stack-protector",
            "-U_FORTIFY_SOURCE",
            "-w",
            *flags,
            "-o",
            directory / name,
            "-x",
            "c",
            "-",
        ],
        input=source,
        text=True,
        check=True,
    )
    return directory / name


@contextlib.contextmanager
def start_host(directory: Path, executable: Path, **settings: object) -> Iterator[Host]:
    with contextlib.closing(Cluster(directory / "fleet", 1)) as cluster:
        host = cluster.hosts[0]
        host.add_service(
            name=executable.name,
            listen=host.listen,
            command=[str(executable), "{port}"],
            **settings,
        )
        os.sched_setaffinity(0, HOST_CPUS)
        host.start()
        os.sched_setaffinity(0, CLIENT_CPUS)
        host.wait_until_serving()
        wait_until(lambda: host.get_service_status()["can_verify"])
        yield host


async def run_session(
    port: int,
    source_address: str,
    exchanges: list[tuple[bytes, bytes]],
    timeout: float = SESSION_TIMEOUT_SECONDS,
) -> str:
    """Run `exchanges` on a new connection; return "correct", "timeout", "ended" or "wrong reply"."""
    writer = None
    try:
        async with asyncio.timeout(timeout):
            reader, writer = await asyncio.open_connection(
                "127.0.0.1", port, local_addr=(source_address, 0)
            )
            for request, expected_reply in exchanges:
                writer.write(request)
                if await reader.readexactly(len(expected_reply)) != expected_reply:
                    return "wrong reply"
            return "correct"
    except TimeoutError:
        return "timeout"
    except (ConnectionError, asyncio.IncompleteReadError):
        return "ended"
    finally:
        if writer is not None:
            writer.close()


async def send_sessions(
    port: int, rate: float, sessions: list[list[tuple[bytes, bytes]]], source_addresses: list[str]
) -> list[tuple[str, float]]:
    """Send open-loop Poisson arrivals; return (outcome, latency in seconds) for each session."""
    generator, next_time, tasks = random.Random(1), time.monotonic(), []

    async def measure_session(index: int, start_time: float) -> tuple[str, float]:
        outcome = await run_session(
            port, source_addresses[index % len(source_addresses)], sessions[index]
        )
        return outcome, time.monotonic() - start_time

    for index in range(len(sessions)):
        next_time += generator.expovariate(rate)
        await asyncio.sleep(next_time - time.monotonic())
        tasks.append(asyncio.create_task(measure_session(index, next_time)))
    return await asyncio.gather(*tasks)


def measure_load(
    phase: str, port: int, rate: float, seconds: float, build_exchange: ExchangeBuilder
) -> Counter[str]:
    """Print one row, and return the count of each kind of failure."""
    sessions = [
        [
            build_exchange(index * REQUESTS_PER_SESSION + offset)
            for offset in range(REQUESTS_PER_SESSION)
        ]
        for index in range(int(rate * seconds))
    ]
    meter = CpuMeter(seconds)
    results = asyncio.run(
        send_sessions(port, rate, sessions, [f"127.1.0.{index}" for index in range(1, 51)])
    )
    errors = Counter(outcome for outcome, _ in results if outcome != "correct")
    latencies_ms = sorted(1000 * latency for _, latency in results)
    print(
        f"{phase}: rate={rate} session_count={len(results)} errors={dict(errors)} "
        f"median_ms={latencies_ms[len(results) // 2]:.1f} max_ms={latencies_ms[-1]:.0f} "
        f"busy_cpu_count={meter.get_busy_cpu_count()} load_average={os.getloadavg()[0]:.1f}",
        flush=True,
    )
    return errors


def check_load_after_alert(
    host: Host, trigger: bytes, rate: float, seconds: float, build_exchange: ExchangeBuilder
) -> tuple[bool, str]:
    """G1: a host that served 4 * rate before its alert fails no session at `rate` after it."""
    if errors := measure_load("before the alert", host.port, 4 * rate, 2, build_exchange):
        raise RuntimeError(f"rate={rate} exceeds a quarter of the peak: errors={dict(errors)}")
    asyncio.run(run_session(host.port, "127.3.0.1", [(trigger, b"\0")], timeout=1))
    host.wait_for_filter_count(1)
    time.sleep(3)  # The derivation of the filter is not part of the measurement.
    host.wait_until_serving()
    errors = measure_load("after the alert", host.port, rate, seconds, build_exchange)
    status = host.get_status()
    print(
        "filters:",
        [
            (entry["type"], entry.get("coverage_gap", "covered"))
            for entry in host.query("filter", "list")
        ],
    )
    print(
        "verifier jobs:",
        status["services"][0]["sandbox_jobs"]["screening"],
        "warnings:",
        status["warnings"],
    )
    ended_count, timeout_count = split_failures(errors)
    return not errors, (
        f"expected 0 failed benign sessions of {int(rate * seconds)}; "
        f"actual ended_count={ended_count} timeout_count={timeout_count}"
    )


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


# A threaded server for fixed-size records. The including source defines handle_record.
RECORD_SERVER_SOURCE = r"""
#define _GNU_SOURCE
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <spawn.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

/* A record is a length byte and 127 payload bytes. The reply is a 4-byte result. */
enum { RECORD_BYTES = 128 };
static uint32_t handle_record(const unsigned char* payload, size_t length);

static void* serve_client(void* argument) {
  const int connection = (intptr_t)argument;
  unsigned char record[RECORD_BYTES];
  while (recv(connection, record, sizeof record, MSG_WAITALL) == sizeof record) {
    const uint32_t result = handle_record(record + 1, record[0] % RECORD_BYTES);
    send(connection, &result, sizeof result, MSG_NOSIGNAL);
  }
  close(connection);
  return NULL;
}

int main(int argument_count, char** arguments) {
  const struct sockaddr_in address = {AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}};
  const int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  if (bind(listener, (const void*)&address, sizeof address) || listen(listener, 1024)) return 1;
  for (pthread_t thread;;) {
    const intptr_t connection = accept4(listener, NULL, NULL, SOCK_CLOEXEC);
    if (connection >= 0 && pthread_create(&thread, NULL, serve_client, (void*)connection) == 0)
      pthread_detach(thread);
  }
}
"""


def encode_record(payload: bytes) -> bytes:
    return bytes([len(payload)]) + payload.ljust(127, b"\0")


MASKED_TOY_SOURCE = (
    RECORD_SERVER_SOURCE
    + r"""
/* Planted bug: `length` can exceed the size of `buffer`. */
__attribute__((noinline)) static uint32_t sum_bytes(const unsigned char* bytes, size_t length) {
  unsigned char buffer[32];
  if (PATCHED && length > sizeof buffer) return 0;
  memcpy(buffer, bytes, length);
  __asm__ volatile("" : : "r"(buffer) : "memory");
  return buffer[0] + buffer[1];
}

/* The sum of the first two payload bytes, modulo 128, is the length of the data that follows them. */
static uint32_t handle_record(const unsigned char* payload, size_t length) {
  return sum_bytes(payload + 2, (payload[0] + payload[1]) % RECORD_BYTES % 125);
}
"""
)
SHARED_ADDRESS = "127.1.0.1"
BENIGN_RATE = 100


def build_masked_exchange(generator, length):
    mask = generator.randrange(256)
    # The bytes that reach the return address form a non-canonical address.
    data = generator.randbytes(32) + bytes(byte | 1 for byte in generator.randbytes(93))
    return encode_record(bytes([mask, (length - mask) % 256]) + data), struct.pack(
        "<I", data[0] + data[1]
    )


def build_masked_session(generator, is_variant, request_count):
    exchanges = [
        build_masked_exchange(generator, generator.randint(2, 32))
        for _ in range(request_count - is_variant)
    ]
    return exchanges + [build_masked_exchange(generator, generator.randint(64, 120))] * is_variant


def run_clients(port, is_variant, rate, options, seed, start_time):
    """Return the results of send_sessions and the number of busy host CPUs."""
    generator = random.Random(seed)
    sessions = [
        build_masked_session(generator, is_variant, options.request_count)
        for _ in range(rate * options.seconds)
    ]
    time.sleep(max(0, start_time - time.monotonic()))
    meter = CpuMeter(options.seconds)
    return (
        asyncio.run(send_sessions(port, rate, sessions, [SHARED_ADDRESS])),
        meter.get_busy_cpu_count(),
    )


def measure_flood(phase, port, variant_rate, options, seed):
    with ProcessPoolExecutor(2) as pool:
        start_time = time.monotonic() + 1
        benign = pool.submit(run_clients, port, False, BENIGN_RATE, options, seed, start_time)
        if variant_rate:
            pool.submit(
                run_clients, port, True, variant_rate, options, seed + 100, start_time
            ).result()
        results, busy_cpu_count = benign.result()
    errors = Counter(outcome for outcome, _ in results if outcome != "correct")
    ended_ms = sorted(round(1000 * latency) for outcome, latency in results if outcome == "ended")
    print(
        f"{phase}: session_count={len(results)} errors={dict(errors)} "
        f"ended_within_1s_count={sum(value < 1000 for value in ended_ms)} "
        f"{busy_cpu_count=} load_average={os.getloadavg()[0]:.1f}",
        flush=True,
    )
    return errors


def check_masked_flood(directory, options):
    """G2 from one address, on a toy whose variants resemble its benign requests."""
    variant_rate = 0 if options.control else options.variant_rate
    with start_host(
        directory, compile_service(directory, "summerd", MASKED_TOY_SOURCE, "-DPATCHED=0")
    ) as host:
        asyncio.run(
            run_session(
                host.port, "127.3.0.1", build_masked_session(random.Random(0), True, 1), timeout=1
            )
        )
        wait_until(lambda: host.get_service_status()["covered_filter_count"] == 1)
        host.wait_until_serving()
        if measure_flood("after the alert, no flood", host.port, 0, options, 1):
            raise RuntimeError("sessions failed before the flood")
        errors = measure_flood("flood, protected", host.port, variant_rate, options, 2)
        status = host.get_status()
        service = status["services"][0]
        print(
            {
                key: service["guard"][key]
                for key in ("blocked_count", "shed_count", "unscreened_frame_count")
            },
            "warnings:",
            status["warnings"],
        )
    patched = compile_service(directory, "summerd-patched", MASKED_TOY_SOURCE, "-DPATCHED=1")
    with subprocess.Popen(
        ["taskset", "-c", ",".join(map(str, HOST_CPUS)), patched, "7000"]
    ) as process:
        try:
            probe = build_masked_session(random.Random(0), False, 1)
            wait_until(lambda: asyncio.run(run_session(7000, SHARED_ADDRESS, probe)) == "correct")
            if measure_flood("flood, patched toy without an agent", 7000, variant_rate, options, 2):
                raise RuntimeError("the flood exceeds the host's capacity without an agent")
        finally:
            process.kill()
    ended_count, timeout_count = split_failures(errors)
    return not errors, (
        f"expected 0 failed benign sessions of {BENIGN_RATE * options.seconds}; actual "
        f"ended_count={ended_count} timeout_count={timeout_count} "
        f"live_hit_count={service['execution_hit_count']}"
    )
