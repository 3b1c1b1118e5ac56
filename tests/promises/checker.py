"""Holds a record against each promise.

An agent's report counts as a claim that must be true ("saved") or as an admission ("my service
crashed"). That a host is protected is shown by what its clients sent and received.
"""

import itertools
import math
import signal
import statistics
from collections import Counter
from collections.abc import Callable, Iterator
from typing import NamedTuple

from tests.promises.history import (
    PROOF_EVENTS,
    History,
    get_trigger_bug,
    has_reached_service,
    list_filter_bugs,
)
from tests.promises.plan import (
    CONNECTED_KINDS,
    FREIGHT_SERVICE,
    KILL_KINDS,
    MINORITY_SERVICE,
    PREVIOUS_VERSION,
    RESTART_KINDS,
    TOY_SERVICES,
    UPGRADE,
)
from tests.promises.record import Entry

FLOOD_SECONDS = 3.0
LEASE_SECONDS = 3.0
# A proof counts as known to the fleet if its host stays connected for this long.
FORWARDING_SECONDS = 1.0
# A crashing service still accepts connections for this long after the trigger's session ended.
CRASH_SECONDS = 0.5
FREIGHT_BUG_COUNT = 2
EXIT_VERIFIED, EXIT_REFUTED, EXIT_UNVERIFIABLE = 0, 3, 4
MAX_EXAMPLE_COUNT = 3


class Check(NamedTuple):
    rule: str
    is_satisfied: bool
    entry: Entry
    detail: object = ""


def check_self_verification(history: History) -> Iterator[Check]:
    for forgery in history["forgery"]:
        exit_status = forgery["exit_status"]
        yield Check("a forged alert is refuted", exit_status == EXIT_REFUTED, forgery, exit_status)
    for replay in history["replay"]:
        rule = "a filter's alert reaches the bug in the host's own executable"
        yield Check(rule, replay["reaches_bug"], replay, replay["filter"])
    for host in history.list_hosts("vulnerable", "patched"):
        proven_bugs = set()
        for report in history.list_reports(host, "filter_enforced", *PROOF_EVENTS):
            if report["event"] in PROOF_EVENTS:
                proven_bugs.add(report["bug"])
            else:
                is_proven = report["bug"] in proven_bugs
                yield Check("the host's own proof precedes its filter", is_proven, report)
    for listing in history["final_filters"]:
        if history.roles[listing["host"]] == "patched":
            yield Check("a patched host has no filter", not listing["filters"], listing)


def measure_flood_delays(history: History) -> Iterator[tuple[Entry, float]]:
    """Yield the time from a proof, or the end of a short cut, to each connected host's save."""
    for bug, proof_time in history.find_proof_times(FORWARDING_SECONDS).items():
        for host in history.list_hosts("vulnerable"):
            faults = history.list_faults(host, proof_time, proof_time + FLOOD_SECONDS)
            faults = [fault for fault in faults if fault["kind"] != "partial_partition"]
            if all(fault["kind"] == "short_partition" for fault in faults):
                start_time = max([proof_time, *(fault["time"] for fault in faults)])
                save_time = history.find_report_time(host, "filter_saved", bug, start_time)
                yield {"host": host, "time": start_time, "bug": bug}, save_time - start_time


def check_flooding(history: History) -> Iterator[Check]:
    deadlines = {}
    for entry, delay in measure_flood_delays(history):
        deadlines[entry["host"], entry["bug"]] = entry["time"] + FLOOD_SECONDS
        yield Check("a connected host saves within 3 s", delay <= FLOOD_SECONDS, entry, delay)
    for trigger in history["trigger"]:
        deadline = deadlines.get((trigger["host"], get_trigger_bug(trigger)), math.inf)
        if trigger["start_time"] > deadline and not history.list_faults(
            trigger["host"], deadline, trigger["time"]
        ):
            yield Check("a variant is stopped after 3 s", not has_reached_service(trigger), trigger)


def check_durability(history: History) -> Iterator[Check]:
    for listing in history["reloaded_filters"]:
        # On saturated cores the host's next fault can overtake this audit. That is no lost filter.
        is_answered = not listing.get("exit_status")
        yield Check("a host lists its filters after power loss", is_answered, listing)
        if not is_answered:
            continue
        reloaded_bugs = list_filter_bugs(listing)
        for report in history.list_reports(listing["host"], "filter_saved"):
            bug = report["bug"]
            save_time = history.find_report_time(
                listing["host"], "filter_saved", bug, listing["time"]
            )
            if report["time"] == save_time < listing["time"]:
                yield Check("a saved filter survives power loss", bug in reloaded_bugs, report)
    for trigger in history["trigger"]:
        host, bug = trigger["host"], get_trigger_bug(trigger)
        save_time = history.find_report_time(host, "filter_saved", bug, trigger["time"])
        if save_time < trigger["start_time"]:
            yield Check("a saved filter stops a variant", not has_reached_service(trigger), trigger)
    # Screening stops the variants of a lost filter too, but then the bug is saved a second time.
    for report in history["report"]:
        if report["event"] == "filter_saved":
            host, time = report["host"], report["time"]
            is_first = history.find_report_time(host, "filter_saved", report["bug"], time) == time
            yield Check("a saved filter is never derived again", is_first, report)


def check_rejoin(history: History) -> Iterator[Check]:
    proof_times = history.find_proof_times(FORWARDING_SECONDS)
    for fault in history["fault"]:
        host = fault["host"]
        if fault["kind"] in CONNECTED_KINDS or host not in history.list_hosts("vulnerable"):
            continue
        missed_bugs = {
            bug
            for bug, time in proof_times.items()
            if time + FORWARDING_SECONDS < fault["heal_time"]
        }
        later_faults = [item for item in history.faults[host] if item["time"] > fault["time"]]
        end_time = min((item["heal_time"] for item in later_faults), default=math.inf)
        derivation_times = {
            bug: history.find_report_time(host, "filter_derived", bug, fault["time"])
            for bug in missed_bugs
        }
        for session in history["benign"] + history["trigger"]:
            if session["host"] != host or session["is_exempt"] or session["time"] > end_time:
                continue
            is_answered = any(session["received"])
            lease_end_time = fault["active_time"] + LEASE_SECONDS
            if lease_end_time < session["start_time"] < fault["heal_time"]:
                is_held = not is_answered or session["time"] > fault["heal_time"]
                yield Check("a host that is cut off for 3 s answers nothing", is_held, session)
            is_early = session["start_time"] < min(lease_end_time, fault["heal_time"])
            if is_early and session["time"] <= fault["heal_time"]:
                continue
            if session["entry"] == "trigger" and get_trigger_bug(session) in missed_bugs:
                is_stopped = not has_reached_service(session)
                yield Check("a variant of a missed alert is stopped", is_stopped, session)
            if is_answered and not is_early:
                lacking = [
                    bug
                    for bug, time in derivation_times.items()
                    if time > session["time"] and bug[0] == session["service"]
                ]
                rule = "every missed alert for a service precedes its replies"
                yield Check(rule, not lacking, session, lacking)


def check_convergence(history: History) -> Iterator[Check]:
    """Whatever the order, duplicates and rate limits, every host ends up with the same filters."""
    proof_times = history.find_proof_times(FORWARDING_SECONDS)
    for listing in history["filters_before_audit"]:
        host = listing["host"]
        bugs = {bug for bug, time in proof_times.items() if time + FLOOD_SECONDS < listing["time"]}
        lacking = bugs - list_filter_bugs(listing)
        yield Check("a host ends with a filter for each bug", not lacking, listing, lacking)
        replies = [item["received"] for item in history["freight_status"] if item["host"] == host]
        is_unharmed = len(replies) == 2 and any(replies[0]) and replies[0] == replies[1]
        yield Check("unseen freight variants leave the service unharmed", is_unharmed, listing)
    for listing in history["final_filters"]:
        unproven = list_filter_bugs(listing) - set(proof_times)
        yield Check("a host ends with no filter for another bug", not unproven, listing, unproven)


def list_crashing_triggers(history: History) -> list[Entry]:
    """Include each variant of TOY_SERVICES that precedes both its host's save and P2's deadline."""
    triggers = history["freight_origin"] + history["toy_origin"]
    start_times = {
        (entry["host"], entry["bug"]): entry["time"] for entry, _ in measure_flood_delays(history)
    }
    for bug, proof_time in history.find_proof_times(FORWARDING_SECONDS).items():
        for variant in history["toy_variant"]:
            host, time = variant["host"], variant["start_time"]
            deadline = start_times.get((host, bug), proof_time) + FLOOD_SECONDS
            if variant["service"] == bug[0] and time < deadline:
                if time < history.find_report_time(host, "filter_saved", bug, time):
                    triggers.append(variant)
    return triggers + list(filter(has_reached_service, history["trigger"]))


def overlaps_crash(interval: Entry, crashing_triggers: list[Entry]) -> bool:
    return any(
        (trigger["host"], trigger["service"]) == (interval["host"], interval["service"])
        and trigger["start_time"] <= interval["time"]
        and interval["start_time"] <= trigger["time"] + CRASH_SECONDS
        for trigger in crashing_triggers
    )


def is_interrupted(history: History, session: Entry, crashing_triggers: list[Entry]) -> bool:
    """Return True if the agent was down or a trigger crashed the service during the session."""
    host = session["host"]
    for fault in history.list_faults(host, -math.inf, session["time"]):
        if fault["kind"] not in RESTART_KINDS:
            continue
        if session["start_time"] <= fault["active_time"] + CRASH_SECONDS and (
            not session["is_exempt"]
        ):
            return True
        open_times = (report["time"] for report in history.list_reports(host, "gate_opened"))
        open_time = min((time for time in open_times if time > fault["active_time"]), default=0)
        if session["error"] == "ConnectionRefusedError" and session["start_time"] < open_time:
            return True
        # An attached command keeps its own listener until it has stopped, and then resets clients.
        start_times = (report["time"] for report in history.list_reports(host, "agent_started"))
        start_time = min((time for time in start_times if time > fault["active_time"]), default=0)
        is_stopping = fault["active_time"] < session["start_time"] < start_time
        if history.uses_kernel_path and is_stopping and session["error"] != "TimeoutError":
            return True
    return overlaps_crash(session, crashing_triggers)


def check_benign_traffic(history: History) -> Iterator[Check]:
    crashing_triggers = list_crashing_triggers(history)
    for session in history["benign"]:
        is_correct = session["received"] == session["expected"]
        if is_correct or not is_interrupted(history, session, crashing_triggers):
            rule = "a benign session gets its exact replies"
            yield Check(rule, is_correct, session, session["error"])
        else:
            # A later connection can reach a new process, which rightly refuses the old login.
            replies = session["received"][: session["connection_indexes"].count(0)]
            is_prefix = "".join(session["expected"]).startswith("".join(replies))
            yield Check("a session that a crash interrupts gets no wrong byte", is_prefix, session)


def check_confinement(history: History) -> Iterator[Check]:
    for entry in history["confinement"]:
        # A replay that notices the denial is unverifiable.
        is_control = entry["resource"] == "control"
        expected = {EXIT_VERIFIED} if is_control else {EXIT_REFUTED, EXIT_UNVERIFIABLE}
        is_satisfied = entry["reaches_bug_unconfined"] and entry["exit_status"] in expected
        yield Check(f"replica access to resource={entry['resource']}", is_satisfied, entry, entry)
    for entry in history["screening_confinement"]:
        is_expected = entry["is_forwarded"] == (entry["resource"] != "control")
        rule = f"screening replica access to resource={entry['resource']}"
        yield Check(rule, entry["reaches_bug_unconfined"] and is_expected, entry, entry)


def is_connected(history: History, entry: Entry) -> bool:
    """Return True if the host had no fault during `entry` or the lease that preceded it."""
    start_time = entry.get("start_time", entry["time"]) - LEASE_SECONDS
    return not history.list_faults(entry["host"], start_time, entry["time"])


def list_connected_closures(history: History) -> list[Entry]:
    return [
        report
        for report in history["report"]
        if report["event"] == "gate_closed" and report["time"] > 0 and is_connected(history, report)
    ]


def has_reachable_half(history: History, entry: Entry) -> bool:
    """Fewer honest connected hosts than half of the fleet cannot exclude that they are cut off."""
    hosts = history.list_hosts("vulnerable", "patched")
    connected_count = sum(is_connected(history, entry | {"host": host}) for host in hosts)
    return 2 * connected_count >= len(history.roles)


def check_availability(history: History) -> Iterator[Check]:
    closures = list_connected_closures(history)
    closures = [report for report in closures if has_reachable_half(history, report)]
    for host in history.list_hosts("vulnerable", "patched"):
        times = [report["time"] for report in closures if report["host"] == host]
        yield Check("a connected host never closes its gate", not times, {"host": host}, times)
    crashing_triggers = list_crashing_triggers(history)
    for session in history["benign"]:
        if is_connected(history, session) and not is_interrupted(
            history, session, crashing_triggers
        ):
            is_correct = session["received"] == session["expected"]
            rule = "a connected host fails no benign session"
            yield Check(rule, is_correct, session, session["error"])
    for (host, service), entries in history.group_by_service("bug_evidence").items():
        for before, after in itertools.pairwise(entries):
            interval = after | {"start_time": min(before["start_time"], after["start_time"])}
            faults = history.list_faults(host, interval["start_time"], after["time"])
            if not any(fault["kind"] in RESTART_KINDS for fault in faults):
                is_same = before["text"] == after["text"]
                rule = f"a stream of variants leaves service={service} unharmed"
                yield Check(rule, is_same or overlaps_crash(interval, crashing_triggers), interval)
    # This also covers the variants that a restarted host receives before its first status text.
    for host in history.list_hosts("vulnerable"):
        hits = history.list_reports(host, "execution_filter_hit", "filter_bypassed")
        yield Check("no variant costs a restart", not hits, {"host": host}, hits[:1])


def check_serving_status(history: History) -> Iterator[Check]:
    sessions = history.group_by_service("benign")
    crashing_triggers = list_crashing_triggers(history)
    for status in history["status"]:
        host, start_time = status["host"], status["start_time"]
        for fault in history.list_faults(host, start_time, start_time):
            is_cut_off = fault["active_time"] + LEASE_SECONDS < start_time
            is_cut_off &= status["time"] < fault["heal_time"]
            if is_cut_off and fault["kind"] not in CONNECTED_KINDS:
                is_shown = not status["serving"] and bool(status["warnings"])
                yield Check("a cut-off host shows a warning and serving=false", is_shown, status)
        for service, claims in status["services"].items():
            reply_times = (
                session["start_time"]
                for session in reversed(sessions[host, service])
                if session["time"] < start_time and any(session["received"])
            )
            interval = status | {"service": service, "start_time": next(reply_times, 0)}
            if is_connected(history, interval) and not overlaps_crash(interval, crashing_triggers):
                rule = "a service that answers shows serving=true"
                yield Check(rule, claims["serving"], interval)


def check_fleet_status(history: History) -> Iterator[Check]:
    for entry in history["declaration"]:
        is_refused = entry["exit_status"] != 0
        yield Check("a vulnerable build cannot be declared patched", is_refused, entry)
    for entry in history["fleet_query"]:
        yield Check("the fleet's status can be queried", entry["exit_status"] == 0, entry)
    for entry in history["fleet_status"]:
        role, states = history.roles[entry["host"]], set(entry["states"])
        if role == "vulnerable":
            is_true = not states & {"patched", "not_reproduced", "no_filter", "no_service"}
            yield Check("a host with filters is not shown as unaffected", is_true, entry, states)
        elif role == "patched":
            is_true = not states & {"protected", "patched", "reached"}
            rule = "an undeclared fixed build is not shown as protected, patched or reached"
            yield Check(rule, is_true, entry, states)


def check_status(history: History) -> Iterator[Check]:
    yield from check_serving_status(history)
    yield from check_fleet_status(history)
    triggers = history.group_by_service("trigger")
    variants = history.group_by_service("toy_variant")
    for entry in history["end"]:
        for service in entry["status"].get("services", []):
            key = entry["host"], service["name"]
            if service["name"] not in (FREIGHT_SERVICE, MINORITY_SERVICE):
                stopped = itertools.filterfalse(has_reached_service, triggers[key])
                bug_count = len(set(map(get_trigger_bug, stopped))) + bool(variants[key])
                rule = "filter_count equals the number of bugs whose variants were stopped"
                yield Check(rule, service["filter_count"] == bug_count, entry, (key, bug_count))
    for entry in history["healthy"]:
        yield Check("a healthy host has no warning", not entry["warnings"], entry, entry)
        rule = "status warns exactly while a bug has no execution filter"
        yield Check(rule, entry["has_coverage_warning"] != entry["is_covered"], entry, entry)
    for entry in history["unprotected"]:
        is_shown = entry["has_restarted"] and any("service=" in text for text in entry["warnings"])
        yield Check(f"status warns after {entry['case']}", is_shown, entry, entry)


def check_transparency(history: History) -> Iterator[Check]:
    for entry in history["observation"]:
        is_same = entry["data_path"] == "kernel" and entry["attached"] == entry["bare"]
        yield Check(f"attaching does not change case={entry['case']}", is_same, entry, entry)


def check_replica_state(history: History) -> Iterator[Check]:
    for entry in history["stateful_alert"]:
        expected = EXIT_VERIFIED if entry["reaches_bug"] else EXIT_REFUTED
        rule = f"an alert with reaches_bug={entry['reaches_bug']} gets a new process's verdict"
        yield Check(rule, entry["exit_status"] == expected, entry, entry)
    for entry in history["stateful_session"]:
        expected_reply = "" if entry["reaches_bug"] else entry["sent"]
        rule = f"a session with reaches_bug={entry['reaches_bug']} gets a new process's verdict"
        yield Check(rule, entry["received"] == expected_reply, entry, entry)


def check_clones(history: History) -> Iterator[Check]:
    proof_times = history.find_proof_times(FORWARDING_SECONDS)
    for entry in history["overload"]:
        if entry["kind"] != "clone":
            continue
        delay = entry["save_time"] - max(proof_times[get_trigger_bug(entry)], entry["open_time"])
        yield Check("a clone saves within 3 s", delay <= FLOOD_SECONDS, entry, delay)
        yield Check("a clone stops a variant", not has_reached_service(entry), entry)
        yield Check("a clone and its original report the key", entry["is_reported"], entry)
    for entry in history["end"]:
        if entry["status"]:
            is_cloned = entry["status"]["key_cloned"]
            yield Check("an enrolled host is not shown as a clone", not is_cloned, entry)


def has_overload_evidence(entry: Entry) -> bool:
    if entry["kind"] == "memory_pressure":
        return bool(entry["replica_counts"][1] < entry["replica_counts"][0])
    if entry["kind"] == "cpu_load":
        return bool(entry["min_cpu_seconds"] > 0)
    return bool(entry["open_time"] < entry["time"])


def has_fault_evidence(fault: Entry) -> bool:
    kind = fault["kind"]
    conditions = [fault["active_time"] < fault["heal_time"]]
    if kind in RESTART_KINDS:
        conditions.append(fault["exit_status"] == (-signal.SIGKILL if kind in KILL_KINDS else 0))
    if kind.endswith("_disk"):
        conditions.append(fault["old_digest"] != fault["new_digest"])
    if kind.endswith("partition") or kind == "power_loss":
        counts = fault["dropped_packet_counts"]
        conditions += [counts["inbound_udp"] > 0, counts.get("outbound_udp") != 0]
    if kind.startswith("pause"):
        conditions.append(fault["process_state"] == "T")
    if kind == "real_power_loss":
        conditions += [fault["lost_event_count"] > 0, fault["route_count"] == 0]
    return all(conditions)


def check_versions_and_data_paths(history: History) -> Iterator[Check]:
    for fault in history["fault"]:
        if fault["kind"] == UPGRADE:
            reports = history.list_reports(fault["host"], "agent_started")
            are_old = [report["version"] == PREVIOUS_VERSION for report in reports]
            is_upgraded = are_old[:1] == [True] and not are_old[-1]
            yield Check("an upgrade changes the version", is_upgraded, fault)
    expected_path = "kernel" if history.uses_kernel_path else "proxy"
    for entry in history["end"]:
        for service in entry["status"].get("services", []):
            if service["name"] not in TOY_SERVICES:  # Those with TLS stay behind the proxy.
                is_expected = service["data_path"] == expected_path
                yield Check(f"data_path={expected_path}", is_expected, entry)


def check_evidence(history: History) -> Iterator[Check]:
    """A run proves nothing unless its faults and outbreaks happened."""
    yield from check_versions_and_data_paths(history)
    for fault in history["fault"]:
        yield Check(f"fault={fault['kind']}", has_fault_evidence(fault), fault, fault)
    for entry in history["overload"]:
        yield Check(f"fault={entry['kind']}", has_overload_evidence(entry), entry, entry)
    for entry in history["congestion"]:
        counts = entry["overflow_counts"]
        if history["start"][0]["options"]["wan_loss_percent"]:
            counts = counts + entry["loss_counts"]
        yield Check("fault=congestion", min(counts, default=0) > 0, entry, entry)
    for entry in history["stream_end"]:
        yield Check("power was lost while the host was saving", False, entry)
    for step in history["clock"]:
        start_time = history["start"][0]["unix_time"] + step["offset"]
        is_seen = any(
            step["start_time"] - 1 < report["time_unix_ns"] / 1e9 - start_time < step["time"] + 1
            for report in history.reports[step["host"]]
        )
        yield Check("fault=clock_step", is_seen, step)
    for entry in history["end"]:
        yield Check("no agent or hostile peer exited by itself", entry["is_running"], entry)
    for start in history["start"][:1]:
        planned_count = sum(entry["planned_fault_count"] for entry in history["start"])
        yield Check("every planned fault ended", len(history["fault"]) >= planned_count, start)
        is_overloaded = len(history["overload"]) == start.get("planned_overload_count", 0)
        yield Check("every planned overload ended", is_overloaded, start)
        yield Check("every host was audited", len(history["end"]) == len(history.roles), start)
        services = [service for service, _ in history.find_proof_times(FORWARDING_SECONDS)]
        freight_count = services.count(FREIGHT_SERVICE)
        is_complete = freight_count >= FREIGHT_BUG_COUNT
        other_services = (FREIGHT_SERVICE, MINORITY_SERVICE, *TOY_SERVICES)
        witness_count = sum(service not in other_services for service in services)
        is_complete &= set(TOY_SERVICES[: start["options"]["toy_count"]]) <= set(services)
        is_complete &= witness_count >= start["options"]["round_count"]
        yield Check("every outbreak was detected", is_complete, start, services)
        if "hostile" in history.roles:
            statuses = [entry["status"] for entry in history["end"] if entry["status"]]
            is_penalized = any(status["overlay"]["penalty_count"] for status in statuses)
            is_penalized |= any(fault.get("penalty_count") for fault in history["fault"])
            yield Check("hostile peers misbehaved", is_penalized, start)


CHECKS: dict[str, Callable[[History], Iterator[Check]]] = {
    "P1": check_self_verification,
    "P2": check_flooding,
    "P3": check_durability,
    "P4": check_rejoin,
    "P5": check_convergence,
    "P6": check_benign_traffic,
    "P7": check_confinement,
    "P8": check_availability,
    "P9": check_status,
    "P10": check_transparency,
    "clones": check_clones,
    "replica_state": check_replica_state,
    "evidence": check_evidence,
}
POWER_LOSS_CHECKS = ("P3", "P6", "evidence")


def describe_violation(check: Check) -> str:
    keys = ("host", "service", "bug", "bug_index", "start_time", "time")
    fields = " ".join(f"{key}={check.entry[key]}" for key in keys if key in check.entry)
    return f"{check.rule}: {fields} {check.detail}"[:400]


def summarize_checks(checks: list[Check]) -> Entry:
    """A promise that nothing exercised has not passed."""
    violation_counts: Counter[str] = Counter()
    examples = []
    for check in checks:
        if not check.is_satisfied:
            violation_counts[check.rule] += 1
            if violation_counts[check.rule] <= MAX_EXAMPLE_COUNT:
                examples.append(describe_violation(check))
    return {
        "passed": bool(checks) and not violation_counts,
        "check_counts": Counter(check.rule for check in checks),
        "violation_counts": violation_counts,
        "examples": examples,
    }


def summarize_seconds(values: list[float]) -> Entry:
    if not values:
        return {}
    figures = {"min_ms": min(values), "median_ms": statistics.median(values), "max_ms": max(values)}
    return {"count": len(values)} | {key: round(1000 * value, 1) for key, value in figures.items()}


def measure_power_loss_gaps(history: History) -> Iterator[float]:
    for fault in history["fault"]:
        if fault["kind"].endswith("power_loss"):
            reports = history.list_reports(fault["host"], "filter_saved")
            gaps = (fault["start_time"] - report["time"] for report in reports)
            yield min((gap for gap in gaps if gap >= 0), default=math.inf)


def measure_reopening_delays(history: History) -> Iterator[float]:
    for fault in history["fault"]:
        if fault["kind"] not in CONNECTED_KINDS:
            for report in history.list_reports(fault["host"], "gate_opened"):
                if report["time"] > fault["heal_time"]:
                    yield report["time"] - fault["heal_time"]
                    break


def compute_figures(history: History) -> Entry:
    sessions = [session for session in history["benign"] if is_connected(history, session)]
    latencies = [session["time"] - session["start_time"] for session in sessions]
    variants = history["trigger"] + history["freight_trigger"] + history["toy_variant"]
    flood_delays = [max(delay, 0) for _, delay in measure_flood_delays(history)]
    return {
        "benign_request_count": sum(len(session["sent"]) for session in history["benign"]),
        "variant_count": len(variants),
        "connected_gate_closure_count": len(list_connected_closures(history)),
        "connected_session_latency": summarize_seconds(latencies),
        "proof_to_save": summarize_seconds(flood_delays),
        "heal_to_reopening": summarize_seconds(list(measure_reopening_delays(history))),
        "save_to_power_loss": summarize_seconds(list(measure_power_loss_gaps(history))),
        "recorder_lag": summarize_seconds([entry["seconds"] for entry in history["lag"]]),
        "load_averages": [round(entry["load"], 1) for entry in history["lag"]],
    }


def check_record(entries: list[Entry]) -> Entry:
    history = History(entries)
    names = POWER_LOSS_CHECKS if history["heartbeat"] else tuple(CHECKS)
    if not history.uses_kernel_path:  # P10 concerns attached services.
        names = tuple(name for name in names if name != "P10")
    results = {name: summarize_checks(list(CHECKS[name](history))) for name in names}
    is_passed = all(result["passed"] for result in results.values())
    return {"passed": is_passed, **results, "figures": compute_figures(history)}
