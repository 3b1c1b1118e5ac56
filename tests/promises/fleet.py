"""Creates the files of a fleet and controls the processes of this machine's hosts."""

import asyncio
import contextlib
import csv
import json
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from tests.promises.plan import FREIGHT_SERVICE, PEER_BASE_PORT, Plan
from tests.promises.record import Entry, Recorder
from harness.cluster import BINARY_DIRECTORY, TOCSIN, TOY_DIRECTORY, Cluster, Host, run_tocsin
from toys import load_all_toys

TOYS = load_all_toys()
# A client with this source address is served without a lease, so it can audit a cut-off host.
EXEMPT_ADDRESS = "127.0.0.2"
WALL_CLOCK_LIBRARY = BINARY_DIRECTORY / "fixtures/wall_clock_offset.so"
SYNCED_COPY_LIBRARY = BINARY_DIRECTORY / "fixtures/synced_copy.so"


def start_process(command: Sequence[object], **options: Any) -> "subprocess.Popen[bytes]":
    """The kernel kills the process if this one dies.

    Its own session keeps away the SIGCONT of job control, which would end a pause early.
    """
    arguments = ["setpriv", "--pdeathsig=KILL", *map(str, command)]
    return subprocess.Popen(arguments, start_new_session=True, **options)


def get_data_path_settings(loader_line: str) -> dict[str, Any]:
    """The proxy is the default, and earlier releases refuse the key data_path."""
    return {"data_path": "kernel"} if loader_line else {}


def create_fleet_files(
    plan: Plan, directory: Path, addresses: Sequence[str], key_directory: Path | None
) -> None:
    """Host I gets addresses[I % len(addresses)]. key_directory is an output of `tocsin init`."""
    if key_directory is None:
        run_tocsin("init", directory, "--hosts", plan.options.host_count)
    else:
        shutil.copytree(key_directory, directory)
    inventory_path = directory / "inventory.csv"
    rows = list(csv.DictReader(inventory_path.read_text().splitlines()))
    lines = ["name,site,address,public_key"]
    for index, row in enumerate(rows[: plan.options.host_count]):
        endpoint = f"{addresses[index % len(addresses)]}:{PEER_BASE_PORT + index}"
        lines.append(f"{row['name']},site-{plan.get_site(index)},{endpoint},{row['public_key']}")
    inventory_path.write_text("\n".join(lines))
    for key_path in directory.rglob("*.key"):
        key_path.chmod(0o600)
    roster_path, signed_path = directory / "roster.json", directory / "roster.signed"
    signed_path.unlink()
    run_tocsin("roster", "build", inventory_path, "-o", roster_path)
    key_path = directory / "operator.key"
    run_tocsin("roster", "sign", roster_path, "--key", key_path, "-o", signed_path)


class RecordedHost(Host):
    """A host whose event log is copied to the record."""

    def __init__(self, plan: Plan, index: int, fleet_directory: Path, recorder: Recorder) -> None:
        port = plan.get_service_port(index, FREIGHT_SERVICE)
        super().__init__(fleet_directory / f"host-{index}", PEER_BASE_PORT + index, port)
        self.plan = plan
        self.index = index
        self.role = plan.roles[index]
        self.recorder = recorder
        self.synced_directory = self.directory / "synced"
        self.clock_link = self.directory / "clock-offset"
        self.event_path = self.data_directory / "events.jsonl"
        self.libraries: list[Path] = []
        self.wrapper: list[str] = []
        self.program = TOCSIN
        self.event_offset = 0
        self.events: list[Entry] = []

    def get_executable(self, service: str) -> Path:
        if service != FREIGHT_SERVICE:
            return TOY_DIRECTORY / "witnessd"
        return TOY_DIRECTORY / ("freightd-patched" if self.role == "patched" else "freightd")

    def write_config(self, loader_line: str = "") -> None:
        """loader_line is from run_loader, and selects the kernel path."""
        lines = self.config_path.read_text().splitlines(keepends=True)
        self.config_path.write_text("".join(line for line in lines if line[:6] != "listen"))
        self.append_config(loader_line)
        path_settings = get_data_path_settings(loader_line)
        self.synced_directory.mkdir()
        for service in self.plan.list_services(self.index):
            listen = f"127.0.0.1:{self.plan.get_service_port(self.index, service)}"
            if service in self.plan.toy_services:
                toy = TOYS[service]
                toy_settings = {} if toy.uses_tls else path_settings  # Its settings name a key.
                self.add_toy(toy, self.role == "patched", listen=listen, **toy_settings)
                continue
            self.add_service(
                name=service,
                listen=listen,
                command=[self.get_executable(service), "{port}"],
                framing="length-prefixed",
                exempt_networks=[EXEMPT_ADDRESS],
                **path_settings,
            )

    def start(self) -> None:
        # The dynamic linker ignores a missing library, and the record would then show lost filters.
        missing_paths = [str(path) for path in self.libraries if not path.exists()]
        assert not missing_paths, f"build the test fixtures: {missing_paths=}"
        environment = os.environ | {
            "LD_PRELOAD": " ".join(map(str, self.libraries)),
            "WALL_CLOCK_OFFSET_LINK": str(self.clock_link),
            "SYNCED_COPY_DIRECTORY": str(self.synced_directory),
        }
        command = [*self.wrapper, self.program, "agent", "-c", self.config_path]
        self.start_program(command, env=environment)

    def start_hostile_peer(self, build_id: str, bug_id: str) -> None:
        """The peer follows the protocol until its standard input is closed."""
        command = [BINARY_DIRECTORY / "tocsin-hostile", "--config", self.config_path]
        command += ["--behaviour", self.plan.behaviours[self.index], "--build-id", build_id]
        command += ["--bug-id", bug_id, "--seed", self.plan.options.seed]
        self.start_program(command, stdin=subprocess.PIPE)

    def start_program(self, command: Sequence[object], **options: Any) -> None:
        with self.log_path.open("ab") as log:
            self.process = start_process(command, stdout=log, stderr=log, **options)

    async def kill_agent(self, signal_number: int = signal.SIGKILL) -> int:
        """Return the exit status. The event log is recorded and then removed."""
        assert self.process is not None
        process, self.process = self.process, None
        process.send_signal(signal_number)
        while process.poll() is None:
            await asyncio.sleep(0.002)
        self.record_events()
        self.event_path.unlink(missing_ok=True)
        self.event_offset = 0
        return process.returncode

    def record_events(self) -> None:
        try:
            if os.stat(self.event_path).st_size <= self.event_offset:
                return
        except FileNotFoundError:
            return
        with self.event_path.open("rb") as file:
            file.seek(self.event_offset)
            lines = file.read().split(b"\n")[:-1]
        for line in lines:
            self.event_offset += len(line) + 1
            event = json.loads(line)
            if event["event"] != "input_blocked":
                self.events.append(event)
                self.recorder.write_entry("report", **event | {"host": self.index})

    async def run_command(self, *arguments: object) -> tuple[int | None, bytes]:
        """Return the exit status and standard output of a `tocsin` command for this host."""
        command = map(str, [*arguments, "-c", self.config_path])
        process = await asyncio.create_subprocess_exec(
            self.program, *command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )
        output, _ = await process.communicate()
        return process.returncode, output

    async def query_status(self) -> Entry:
        """Return the keys that P9 covers, or none if the agent does not answer."""
        exit_status, output = await self.run_command("status", "--json")
        if exit_status != 0:
            return {}
        status = json.loads(output)
        keys = ("serving", "can_verify", "filter_count")
        services = {item["name"]: {key: item[key] for key in keys} for item in status["services"]}
        return {"serving": status["serving"], "warnings": status["warnings"], "services": services}

    async def record_status(self) -> None:
        start_time = self.recorder.get_time()
        if status := await self.query_status():
            self.recorder.write_entry("status", host=self.index, start_time=start_time, **status)

    async def record_filters(self, entry_type: str) -> list[Entry]:
        exit_status, output = await self.run_command("filter", "list", "--json")
        filters: list[Entry] = json.loads(output) if exit_status == 0 else []
        self.recorder.write_entry(
            entry_type, host=self.index, filters=filters, exit_status=exit_status
        )
        return filters


@contextlib.contextmanager
def create_single_host(
    plan: Plan, directory: Path, loader_line: str = ""
) -> Iterator[tuple[Cluster, RecordedHost]]:
    """Yield a separate fleet and its only host, which is not started and has its own record."""
    with contextlib.closing(Cluster(directory, host_count=1)) as cluster:
        host = RecordedHost(plan, 0, directory, Recorder(directory / "record.jsonl"))
        host.synced_directory.mkdir()
        host.append_config(loader_line)
        try:
            yield cluster, host
        finally:
            host.stop()
