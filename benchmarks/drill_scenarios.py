"""Drill scenarios that test the promises. The benchmark and the system tests both run them."""

import operator
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

Report = Mapping[str, Any]

DROPS_PACKETS = "dropped_packet_count > 0"
THIN_WAN = "--wan-mbit 2 --wan-rtt 280ms"
COMPARISONS = {"==": operator.eq, "<=": operator.le, ">": operator.gt}


@dataclass(frozen=True)
class Scenario:
    """Options for `tocsin drill`, and conditions of the form "KEY.KEY COMPARISON NUMBER".

    The drill checks the promises itself. `expectations` show that the scenario took place and
    hold on any machine. `targets` depend on speed, so only the benchmark checks them.
    """

    name: str
    options: str
    expectations: tuple[str, ...] = ()
    targets: tuple[str, ...] = ()


def get_value(report: Report, path: str) -> Any:
    """Return the value at a dotted path such as "faults.0.trigger_count", or None."""
    value: Any = report
    for key in path.split("."):
        try:
            value = value[int(key) if key.isdigit() else key]
        except (LookupError, TypeError):
            return None
    return value


def list_unmet_conditions(report: Report, conditions: Iterable[str]) -> list[str]:
    unmet_conditions = []
    for condition in conditions:
        path, comparison, limit = condition.split()
        value = get_value(report, path)
        if value is None or not COMPARISONS[comparison](value, float(limit)):
            unmet_conditions.append(f"{path}={value}, expected {comparison} {limit}")
    return unmet_conditions


def define_return(name: str, options: str, max_recovery_ms: int = 1000) -> Scenario:
    """Define a scenario whose hosts lack the alert, then return under continuous triggers."""
    return Scenario(
        name,
        options,
        ("faults.0.trigger_count > 0", "faults.0.caught_up_count > 0"),
        (f"faults.0.max_recovery_ms <= {max_recovery_ms}",),
    )


def format_absence(kind: str, target: str) -> str:
    """Return options for a fault that outlasts the lease before the first trigger is sent."""
    return f"--detection-delay 3.5s --fault {kind}:{target}:0s:protected+1s"


SCENARIOS = [
    Scenario("quiet", ""),
    Scenario("hostile", "--hostile 0.3", ("hostile_count > 0",)),
    Scenario("variants", "--variants 2000", targets=("max_sandbox_checks <= 3",)),
    Scenario(
        "hostile-variants",
        "--hostile 0.3 --variants 2000",
        ("max_per_host.refuted_check_count > 0",),
        ("max_sandbox_checks <= 3", "resources.host_pss_mib <= 32"),
    ),
    Scenario(
        "slow-checks", "--hostile 0.3 --check-padding 50ms", ("host_percentiles.check_ms.p50 > 50",)
    ),
    Scenario("detectors", "--hostile 0.3 --detectors 20", ("origin_count > 1",)),
    Scenario(
        "colluding",
        "--hostile 0.3 --behaviours mixed,collude --variants 2000",
        ("max_per_host.inconclusive_check_count > 0",),
    ),
    Scenario("small-site", "--hostile 0.3 --origin-site-hosts 5 --origin-site-hostile 3"),
    Scenario(
        "second-bug",
        "--hostile 0.3 --behaviours forge,forge-relayed,reconnect --second-bug 100ms",
        ("second_bug_last_host_ms > 0",),
    ),
    Scenario("mostly-patched", "--patched 0.95 --infected 0", ("max_per_host.penalty_count == 0",)),
    Scenario(
        "patched-transit",
        "--patched-site 0 --infected 0 --fault transit:site-0:0s:protected",
        ("max_per_host.penalty_count == 0", DROPS_PACKETS),
    ),
    define_return("partition", format_absence("partition", "site-1")),
    define_return("partition-liars", "--hostile 0.3 " + format_absence("partition", "10%"), 3000),
    define_return("inbound-partition", format_absence("inbound-partition", "site-1")),
    # These hosts still hear the witnesses. They may serve because the alert needs no reply.
    Scenario(
        "outbound-partition",
        "--detection-delay 3.5s --fault outbound-partition:site-1:0s:8s",
        (
            DROPS_PACKETS,
            "last_host_ms <= 3000",
            "faults.0.trigger_count > 0",
            "faults.0.caught_up_count == 0",
        ),
    ),
    Scenario("flapping-partition", "--fault flapping-partition:site-1:0s:10s", (DROPS_PACKETS,)),
    define_return("pause", format_absence("pause", "10%")),
    define_return("crash", format_absence("crash", "10%")),
    Scenario(
        "site-power-cut",
        "--fault crash:site-1:2.02s:protected+1s",
        ("faults.0.trigger_count > 0",),
    ),
    *(
        define_return(kind, f"--fault {kind}:10%:protected:protected+1s")
        for kind in ("empty-disk", "old-disk", "damaged-disk")
    ),
    # A full disk alone may not fail the commit, which can overwrite blocks that the store owns.
    Scenario(
        "full-disk",
        "--fault full-disk:10%:0s:protected+2s",
        ("faults.0.trigger_count > 0",),
        ("faults.0.last_enforced_ms <= 3000",),
    ),
    Scenario(
        "failing-disk",
        "--fault failing-disk:10%:0s:protected+2s",
        ("faults.0.reported_unsaved_count > 0", "faults.0.trigger_count > 0"),
        ("faults.0.last_enforced_ms <= 3000",),
    ),
    Scenario(
        "slow-disk",
        "--fault slow-disk:30%:0s:protected+2s",
        ("last_host_ms > 2000", "faults.0.trigger_count > 0"),
        ("faults.0.last_enforced_ms <= 2000",),
    ),
    Scenario(
        "alert-on-small-side",
        "--infected 0 --fault partition:origin-site:1.9s:saved+5s",
        ("faults.0.gate_closure_count > 0", "last_host_ms > 5000"),
    ),
    # The partition keeps the alert from leaving before the crash.
    Scenario(
        "origin-crash",
        "--infected 0 --fault partition:origin:1.9s:saved+3s --fault crash:origin:saved:saved+4s",
        ("origin_count == 1", "last_host_ms > 4000"),
    ),
    Scenario(
        "fleet-restart", "--fault crash:all:protected:protected+3s", ("faults.0.trigger_count > 0",)
    ),
    Scenario("scan-traffic", "--scan-load 1.25", (DROPS_PACKETS,)),
    Scenario(
        "thin-wan",
        f"--hostile 0.3 --behaviours withhold {THIN_WAN} --wan-loss 0.15 "
        "--scan-load 1.25 --duration 5s",
        (DROPS_PACKETS, "last_host_ms > 300", "idle_wan_mbit > 0", "idle_wan_mbit <= 1"),
    ),
    # The full queues drop a further sixth.
    Scenario(
        "half-loss",
        f"--hostile 0.3 --behaviours silent {THIN_WAN} --wan-loss 0.4 --scan-load 1 --duration 8s",
        (DROPS_PACKETS, "start_peak_wan_mbit <= 1"),
    ),
    Scenario(
        "hostile-site",
        "--hostile 0.3 --origin-site-hosts 12 --origin-site-hostile 9 --duration 8s "
        f"--behaviours silent,withhold,flood-lease {THIN_WAN} --wan-loss 0.15",
        (DROPS_PACKETS, "idle_wan_mbit <= 1"),
    ),
    define_return(
        "thin-wan-partition",
        f"--hostile 0.3 --behaviours lie,invent-index {THIN_WAN} --wan-loss 0.15 "
        + format_absence("partition", "site-1"),
        3000,
    ),
    Scenario("hostile-loss", "--hostile 0.3 --loss 0.15", (DROPS_PACKETS,)),
]

# Too long for a test or a default benchmark run.
SOAK_SCENARIO = Scenario("soak", "--hostile 0.3 --loss 0.15 --duration 10m", (DROPS_PACKETS,))
