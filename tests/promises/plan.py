"""Derives roles, outbreaks and faults from a seed. Every machine computes the same plan."""

import itertools
from dataclasses import dataclass
from random import Random

PEER_BASE_PORT = 9000
SERVICE_BASE_PORT = 10000
MAX_SERVICE_COUNT = 16
ROUND_SECONDS = 9.0
TRIGGER_DELAY_SECONDS = 1.0
OVERLOAD_LEAD_SECONDS = 1.5
FREIGHT_SERVICE = "freight"
# A witness instance that is attacked only on hosts that are cut off.
MINORITY_SERVICE = "witness-minority"
# A JSON API, a login on another connection, TLS, all three with gzip, a ticket, and zlib frames.
TOY_SERVICES = ("bookings", "drivers", "seals", "portal-hardened", "weighbridge", "scans-o3")
KILL_KINDS = ("kill", "old_disk", "empty_disk", "power_loss")
# The host stops gracefully with PREVIOUS_VERSION, and starts with this version.
UPGRADE = "upgrade"
PREVIOUS_VERSION = "0.5.0"
RESTART_KINDS = (*KILL_KINDS, UPGRADE)
# P2, not P4, covers these. A partial partition leaves only links to patched and hostile hosts.
CONNECTED_KINDS = ("short_partition", "partial_partition")
FAULT_KINDS = (*KILL_KINDS, "pause_host", "pause_agent", "partition", *CONNECTED_KINDS)
# The host can send, but receives nothing.
INBOUND_PARTITION = "inbound_partition"
# These excuse nothing: every promise must hold on the affected host.
OVERLOAD_KINDS = ("memory_pressure", "cpu_load", "clone")
SITE_PARTITION_PERIOD = 6
MINORITY_PARTITION_PHASE = 2
BEHAVIOURS = ("lie", "garble", "flood-variants", "withhold", "forge-relayed", "forge-hanging")
BEHAVIOURS_WITHOUT_ALERTS = ("silent", "trickle", "reconnect")
CLOCK_OFFSETS_SECONDS = (-400 * 86400, -3600, -60, 60, 3600, 400 * 86400)


@dataclass(frozen=True)
class Options:
    seed: int = 1
    host_count: int = 10
    site_count: int = 2
    hostile_count: int = 3
    # This many of the hostile hosts send identical hanging forgeries.
    colluder_count: int = 0
    patched_count: int = 1
    # Once a service has a filter, screening hides a missing second one from clients. So each
    # round attacks another instance of the witness toy, until all have been used.
    witness_count: int = 5
    round_count: int = 5
    faults_per_round: int = 2
    # Between two site partitions, one round cuts off this many honest hosts of any sites.
    minority_host_count: int = 0
    sessions_per_second: int = 30
    audit_variant_count: int = 4
    # Each cycle of FAULT_KINDS starts with this many one-way cuts.
    inbound_partition_count: int = 0
    # Each round after the first has this many of OVERLOAD_KINDS, in turn. One machine only.
    overloads_per_round: int = 0
    # Honest hosts also run this many of TOY_SERVICES. Round I attacks the one with index I.
    toy_count: int = 0
    # For each of those services, from the end of its round's faults.
    variants_per_second: int = 5
    # Unless zero, each site has a saturated link with this rate. One machine only.
    wan_kbit: int = 0
    wan_loss_percent: int = 15
    # Unless zero, the fleet's services have data_path = "kernel". One machine only, as root.
    uses_kernel_path: int = 0
    # Unless zero, honest hosts start with PREVIOUS_VERSION, and each round upgrades this many.
    upgrades_per_round: int = 0


@dataclass(frozen=True)
class Fault:
    kind: str
    hosts: tuple[int, ...]
    start_time: float


@dataclass(frozen=True)
class Outbreak:
    service: str
    bug_index: int
    origin: int
    time: float


class Plan:
    """Roles: `vulnerable`, `hostile`, or `patched` (fixed builds and no witness service)."""

    def __init__(self, options: Options) -> None:
        self.options = options
        self.witness_services = [f"witness-{index}" for index in range(options.witness_count)]
        self.toy_services = TOY_SERVICES[: options.toy_count]
        self.patched_services = [FREIGHT_SERVICE, *self.toy_services]
        self.services = [*self.patched_services, MINORITY_SERVICE, *self.witness_services]
        generator = self.create_generator("plan")
        self.roles = ["hostile"] * options.hostile_count + ["patched"] * options.patched_count
        self.roles += ["vulnerable"] * (options.host_count - len(self.roles))
        generator.shuffle(self.roles)
        behaviours = ["forge", *generator.sample(BEHAVIOURS, len(BEHAVIOURS))]
        behaviours.insert(2, generator.choice(BEHAVIOURS_WITHOUT_ALERTS))
        self.behaviours = dict(zip(self.list_hosts("hostile"), itertools.cycle(behaviours)))
        for host in self.list_hosts("hostile")[::-1][: options.colluder_count]:
            self.behaviours[host] = "collude"
        self.outbreaks: list[Outbreak] = []
        self.faults: list[Fault] = []
        self.old_hosts: list[int] = []
        if options.upgrades_per_round:
            self.old_hosts = self.list_hosts("vulnerable", "patched")
            self.create_generator("upgrades").shuffle(self.old_hosts)
        kinds = [INBOUND_PARTITION] * options.inbound_partition_count
        self.fault_kinds = itertools.cycle(kinds + generator.sample(FAULT_KINDS, len(FAULT_KINDS)))
        for round_index in range(options.round_count):
            self.add_round(round_index, generator)
        self.overloads = self.choose_overloads()
        self.end_time = 1 + options.round_count * ROUND_SECONDS

    def add_round(self, round_index: int, generator: Random) -> None:
        start_time = 1 + round_index * ROUND_SECONDS
        trigger_time = start_time + TRIGGER_DELAY_SECONDS
        recent_faults = [
            fault for fault in self.faults if fault.start_time >= start_time - ROUND_SECONDS
        ]
        recovering_hosts = {host for fault in recent_faults for host in fault.hosts}
        hosts = [host for host in self.list_hosts("vulnerable") if host not in recovering_hosts]
        generator.shuffle(hosts)
        count = self.options.upgrades_per_round
        for host in self.old_hosts[round_index * count :][:count]:
            delay = generator.choice([-0.4, generator.uniform(0, 0.05)])
            self.faults.append(Fault(UPGRADE, (host,), trigger_time + delay))
            hosts = [other for other in hosts if other != host]
        if side := self.choose_partition_side(round_index, hosts):
            self.faults.append(Fault("partition", side, start_time))
            hosts = [host for host in hosts if host not in side]
        else:
            for kind in itertools.islice(self.fault_kinds, self.options.faults_per_round):
                # A third of the faults start while the alert is flooding.
                delay = generator.choice([-0.9, -0.4, generator.uniform(0, 0.05)])
                hostile_hosts = self.list_hosts("hostile")[:2] if kind == "partition" else []
                self.faults.append(Fault(kind, (hosts.pop(), *hostile_hosts), trigger_time + delay))
        service = self.witness_services[round_index % len(self.witness_services)]
        self.outbreaks.append(Outbreak(service, round_index, hosts[0], trigger_time))

    def choose_overloads(self) -> list[Fault]:
        """Each starts before its round's trigger, on a host without a fault in adjacent rounds."""
        generator = self.create_generator("overloads")
        kinds = itertools.cycle(OVERLOAD_KINDS)
        overloads: list[Fault] = []
        for outbreak in self.outbreaks[1:]:
            faulty_hosts = {
                host
                for fault in self.faults + overloads
                if abs(fault.start_time - outbreak.time) < 1.5 * ROUND_SECONDS
                for host in fault.hosts
            }
            hosts = [host for host in self.list_hosts("vulnerable") if host not in faulty_hosts]
            for host in generator.sample(hosts, min(len(hosts), self.options.overloads_per_round)):
                overloads.append(Fault(next(kinds), (host,), outbreak.time - OVERLOAD_LEAD_SECONDS))
        return overloads

    def choose_partition_side(self, round_index: int, shuffled_hosts: list[int]) -> tuple[int, ...]:
        """Return no hosts for a round whose faults affect single hosts."""
        phase = round_index % SITE_PARTITION_PERIOD
        if phase == SITE_PARTITION_PERIOD - 1:
            site = self.get_site(shuffled_hosts[0])
            return tuple(host for host in range(len(self.roles)) if self.get_site(host) == site)
        if phase == MINORITY_PARTITION_PHASE:
            return tuple(shuffled_hosts[: self.options.minority_host_count])
        return ()

    def create_generator(self, purpose: str) -> Random:
        return Random(f"{self.options.seed} {purpose}")

    def list_hosts(self, *roles: str) -> list[int]:
        return [host for host, role in enumerate(self.roles) if role in roles]

    def list_services(self, host: int) -> list[str]:
        return self.services if self.roles[host] == "vulnerable" else self.patched_services

    def get_site(self, host: int) -> int:
        return host % self.options.site_count

    def get_service_port(self, host: int, service: str) -> int:
        return SERVICE_BASE_PORT + host * MAX_SERVICE_COUNT + self.services.index(service)
