"""Records a fleet under faults and checks the record against each promise (docs/guarantees.md)."""

import argparse
import asyncio
import dataclasses
import json
import sys
import tempfile
from pathlib import Path

from tests.promises import power_loss
from tests.promises.checker import check_record
from tests.promises.network import enter_network_namespace
from tests.promises.plan import Options, Plan
from tests.promises.record import read_entries
from tests.promises.workload import Machines, Workload

FORMS = {
    "short": Options(),
    "long": Options(
        host_count=30,
        site_count=5,
        hostile_count=9,
        patched_count=2,
        witness_count=6,
        round_count=15,
        faults_per_round=4,
        overloads_per_round=1,
        sessions_per_second=300,
        audit_variant_count=10,
    ),
}
# Only fleets of over 33 hosts share a quorum time, which closes a side that spans several sites.
FORMS["large"] = dataclasses.replace(
    FORMS["long"], host_count=48, hostile_count=14, minority_host_count=16
)
# Realistic services behind saturated links. Hostile and faulty hosts together are 30% of the fleet,
# except during a site's partition.
FORMS["services"] = Options(
    hostile_count=2,
    witness_count=2,
    round_count=3,
    faults_per_round=1,
    inbound_partition_count=1,
    toy_count=3,
    wan_kbit=2000,
)
FORMS["services-long"] = dataclasses.replace(
    FORMS["services"],
    host_count=20,
    site_count=4,
    hostile_count=4,
    witness_count=4,
    round_count=12,
    faults_per_round=2,
    sessions_per_second=100,
    toy_count=6,
    variants_per_second=10,
)
# A rolling upgrade on the proxy path. Each host misses an alert during its own restart. The last
# round cuts off a site of the upgraded fleet.
FORMS["upgrade"] = Options(
    host_count=12, site_count=3, round_count=6, faults_per_round=0, upgrades_per_round=2
)
MACHINE_COMMANDS = {
    "machine": "run this machine's part of the long form; SETS THE SYSTEM CLOCK",
    "save": "save filters continuously until this machine loses power",
    "recover": "after `save` and a power loss, restart the host without peers",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.promises", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    check = commands.add_parser("check", help="check the records of one run")
    check.add_argument("records", type=Path, nargs="+")
    local_commands = {name: f"run and check the {name} form on this machine" for name in FORMS}
    for name, description in (local_commands | MACHINE_COMMANDS).items():
        command = commands.add_parser(name, help=description)
        for field in dataclasses.fields(Options):
            command.add_argument("--" + field.name.replace("_", "-"), type=int)
        command.add_argument("--directory", type=Path, required=name in MACHINE_COMMANDS)
        if name in MACHINE_COMMANDS:
            command.add_argument("--machines", required=True, help="comma-separated addresses")
            command.add_argument("--machine-index", type=int, required=True)
            command.add_argument("--start-time", type=float, required=True, help="Unix time")
            command.add_argument("--keys", type=Path, required=True, help="from `tocsin init`")
            command.add_argument("--record", type=Path, required=True)
    return parser.parse_args()


def create_plan(arguments: argparse.Namespace, defaults: Options) -> Plan:
    values = {name: getattr(arguments, name) for name in dataclasses.asdict(defaults)}
    overrides = {name: value for name, value in values.items() if value is not None}
    return Plan(dataclasses.replace(defaults, **overrides))


def run_machine_command(arguments: argparse.Namespace) -> None:
    addresses = arguments.machines.split(",")
    machines = Machines(addresses, arguments.machine_index, arguments.start_time, arguments.keys)
    defaults = FORMS["long"]
    if arguments.command != "machine":
        defaults = Options(
            host_count=len(addresses),
            hostile_count=0,
            patched_count=0,
            witness_count=1,
            round_count=0,
        )
    plan = create_plan(arguments, defaults)
    workload = Workload(plan, arguments.directory.resolve(), arguments.record, machines)
    if arguments.command == "machine":
        workload.run_plan()
    elif arguments.command == "save":
        asyncio.run(power_loss.save_until_power_loss(workload))
    else:
        enter_network_namespace()
        asyncio.run(power_loss.restart_without_peers(workload, read_entries([arguments.record])))


def run_form(arguments: argparse.Namespace) -> Path:
    """Return the record's path."""
    enter_network_namespace()
    directory = Path(arguments.directory or tempfile.mkdtemp(prefix="promises-")).resolve()
    directory.mkdir(parents=True, exist_ok=True)
    record_path = directory / "record.jsonl"
    plan = create_plan(arguments, FORMS[arguments.command])
    print(f"seed={plan.options.seed} record={record_path}", file=sys.stderr)
    Workload(plan, directory, record_path, None).run_plan()
    return record_path


def main() -> int:
    arguments = parse_arguments()
    if arguments.command in MACHINE_COMMANDS:
        run_machine_command(arguments)
        return 0
    paths = arguments.records if arguments.command == "check" else [run_form(arguments)]
    result = check_record(read_entries(paths))
    print(json.dumps(result, indent=1))
    return 0 if result["passed"] else 1


if __name__ == "__main__":
    sys.exit(main())
