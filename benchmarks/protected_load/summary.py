"""Reduces the phases' reports to the figures that have limits."""

from benchmarks.protected_load.load import Report


def count_failures(report: Report) -> None:
    """Replace the failure times in `report` with a count.

    The first trigger crashes the service, so sessions that started before its filter was saved are
    counted as lost_to_trigger_count. Without a filter every failure counts.
    """
    saved_unix_ms = report.pop("saved_unix_ms", 0)
    for load in list_loads(report):
        saved_offset_ms = saved_unix_ms - load.pop("start_unix_ms")
        lost_count = sum(offset < saved_offset_ms for offset in load.pop("failure_offsets_ms"))
        if saved_unix_ms:
            load["lost_to_trigger_count"] = lost_count
            load["failed_session_count"] -= lost_count


def list_loads(report: Report) -> list[Report]:
    return [report, report["large"]] if "large" in report else [report]


def summarize_phases(reports: dict[str, Report]) -> Report:
    def sum_values(key: str) -> int | None:
        loads = (load for report in reports.values() for load in list_loads(report))
        values = [load[key] for load in loads if load.get(key) is not None]
        return sum(values) if values else None

    def divide_values(key: str, phase: str, reference_phase: str) -> float | None:
        value, reference = (reports.get(name, {}).get(key) for name in (phase, reference_phase))
        return round(value / reference, 3) if value is not None and reference else None

    reference = "bare" if "peak_bare" in reports else "before"
    peak = reports.get(f"peak_{reference}", {})
    # A wrong reply also fails its session.
    count_keys = ["failed_session_count", "control_count"]
    other_keys = ["lost_to_trigger_count", "variant_count", "wrong_reply_count", "live_hit_count"]
    filter_times = [report["filter_ms"] for report in reports.values() if "filter_ms" in report]
    return {
        "peak_requests_per_second": peak.get("requests_per_second"),
        "peak_ratio": divide_values("requests_per_second", "peak_after", f"peak_{reference}"),
        "p99_ms": [reports.get(name, {}).get("p99_ms") for name in (reference, "after")],
        "filter_ms": filter_times,
        **{key: sum_values(key) for key in other_keys + count_keys},
        "harmed_phase_count": sum_values("is_harmed"),
        "passed": None not in filter_times and not any(map(sum_values, count_keys)),
    }
