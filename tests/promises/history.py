"""Indexes a record. It uses nothing but the record: neither the plan nor a running fleet."""

import math
from collections import defaultdict
from collections.abc import Iterable

from tests.promises.plan import FREIGHT_SERVICE, TOY_SERVICES
from tests.promises.record import Entry
from tests.promises.witness import get_bug_index

# The service, and the index of a witness bug or the code location of another bug.
Bug = tuple[str, int | str]

PROOF_EVENTS = ("alert_raised", "alert_verified")


def identify_bug(service: str, site: str) -> Bug:
    return service, site if service in (FREIGHT_SERVICE, *TOY_SERVICES) else get_bug_index(site)


def get_trigger_bug(trigger: Entry) -> Bug:
    return trigger["service"], trigger["bug_index"]


def has_reached_service(trigger: Entry) -> bool:
    """The witness toy echoes a request before it handles it."""
    return len(trigger["received"]) == len(trigger["sent"]) and trigger["received"][-1] != ""


def list_filter_bugs(listing: Entry) -> set[Bug]:
    return {
        identify_bug(item["service"], item["site"])
        for item in listing["filters"]
        if item["saved"] and item["state"] == "enforced"
    }


class History:
    def __init__(self, entries: Iterable[Entry]) -> None:
        self.entries: dict[str, list[Entry]] = defaultdict(list)
        for entry in sorted(entries, key=lambda entry: float(entry["time"])):
            self.entries[entry["entry"]].append(entry)
        self.roles: list[str] = self["start"][0]["roles"] if self["start"] else []
        self.uses_kernel_path = any(
            start["options"].get("uses_kernel_path") for start in self["start"]
        )
        self.faults: dict[int, list[Entry]] = defaultdict(list)
        for fault in self["fault"]:
            self.faults[fault["host"]].append(fault)
        sites = {item["filter_id"]: item["site"] for item in self["report"] if "site" in item}
        self.reports: dict[int, list[Entry]] = defaultdict(list)
        for report in self["report"]:
            if "filter_id" in report:
                report["bug"] = identify_bug(report["service"], sites.get(report["filter_id"], ""))
            self.reports[report["host"]].append(report)

    def __getitem__(self, entry_type: str) -> list[Entry]:
        return self.entries[entry_type]

    def list_hosts(self, *roles: str) -> list[int]:
        return [host for host, role in enumerate(self.roles) if role in roles]

    def list_reports(self, host: int, *events: str) -> list[Entry]:
        return [report for report in self.reports[host] if report["event"] in events]

    def group_by_service(self, entry_type: str) -> dict[tuple[int, str], list[Entry]]:
        """Return the entries of each host and service."""
        groups = defaultdict(list)
        for entry in self[entry_type]:
            groups[entry["host"], entry["service"]].append(entry)
        return groups

    def list_faults(self, host: int, start_time: float, end_time: float) -> list[Entry]:
        """Return the host's faults that may overlap the interval."""
        return [
            fault
            for fault in self.faults[host]
            if fault["start_time"] <= end_time and fault["time"] >= start_time
        ]

    def find_proof_times(self, connected_seconds: float) -> dict[Bug, float]:
        """Return each bug's first proof by a host that then had no fault for connected_seconds.

        A proof on the cut-off side of a partition counts from the partition's end.
        """
        proof_times: dict[Bug, float] = {}
        for report in self["report"]:
            if report["event"] not in PROOF_EVENTS:
                continue
            time = report["time"]
            for fault in self.faults[report["host"]]:
                if fault["start_time"] - connected_seconds <= time <= fault["time"]:
                    time = fault["time"] if fault["kind"].endswith("partition") else math.inf
            if time < proof_times.get(report["bug"], math.inf):
                proof_times[report["bug"]] = time
        return proof_times

    def find_report_time(self, host: int, event: str, bug: Bug, time: float) -> float:
        """Return the time of the first such report whose disk the host still has at `time`."""
        discarded_intervals = [
            (fault.get("snapshot_time", -math.inf), fault["heal_time"])
            for fault in self.faults[host]
            if fault["kind"] in ("old_disk", "empty_disk") and fault["heal_time"] <= time
        ]
        for report in self.list_reports(host, event):
            if report["bug"] == bug and not any(
                start_time < report["time"] <= end_time
                for start_time, end_time in discarded_intervals
            ):
                return float(report["time"])
        return math.inf
