"""Puts a running unit under `tocsin exec`, with the table and drop-in file of version 0.5.0."""

import ipaddress
import json
import os
import re

from harness.cluster import wait_until

FIRST_BACKEND_PORT = 61001
FIRST_EPHEMERAL_PORT = 32768
SUPERVISOR_SYSCALLS = (
    "ptrace pidfd_open pidfd_getfd process_vm_readv process_vm_writev seccomp epoll_create1"
    " epoll_ctl epoll_wait getsid rt_sigqueueinfo rt_sigtimedwait setsid chmod unlink"
)


def read_properties(host, name):
    lines = host.run_shell(f"systemctl show {name}").stdout.splitlines()
    return dict(line.partition("=")[::2] for line in lines)


def read_start_command(host, name):
    text = host.run_shell(f"systemctl cat {name}").stdout.replace("\\\n", " ")
    return re.findall(r"^ExecStart=(.+)$", text, re.MULTILINE)[-1]


def is_public(address):
    return not ipaddress.ip_address(address).is_loopback


def list_sockets(host, control_group):
    """Return the port, protocol, address and process IDs of each listening socket of a unit."""
    unit_pids = host.run_shell(f"cat /sys/fs/cgroup{control_group}/cgroup.procs").stdout.split()
    sockets = []
    for line in host.run_shell("ss -Hlntup").stdout.splitlines():
        protocol, _, _, _, endpoint, *_ = line.split()
        address, _, port = endpoint.rpartition(":")
        address = "::" if address == "*" else address.partition("%")[0].strip("[]")
        pids = sorted(set(re.findall(r"pid=(\d+)", line)) & set(unit_pids), key=int)
        if pids and (protocol == "tcp" or int(port) < FIRST_EPHEMERAL_PORT):
            sockets.append((int(port), protocol, address, pids))
    return sorted(sockets, key=lambda entry: (*entry[:2], entry[2] != "::", entry[2]))


def select_listeners(sockets):
    """Return the public ports, or else all, without the addresses that a wildcard covers."""
    ports = [port for port, _, address, _ in sockets if is_public(address)]
    listeners = []
    for port, protocol, address, _ in sockets:
        wildcards = ["::"] if ":" in address else ["::", "0.0.0.0"]
        is_covered = any((port, protocol, other) in listeners for other in [address, *wildcards])
        if (not ports or port in ports) and not is_covered:
            listeners.append((port, protocol, address))
    return listeners


def format_listener(port, protocol, address):
    address = f"[{address}]" if ":" in address else address
    return f'protocol = "{protocol}"\nlisten = "{address}:{port}"\n'


def format_table(name, unit, listeners, allow, skips_wrappers):
    first_port = listeners[0][0]
    table = f'[[service]]\nname = "{name}"\nmode = "observe"\n{format_listener(*listeners[0])}'
    table += f"service_port = {first_port}\n"
    if unit.get("User"):
        table += f'user = "{unit["User"]}"\n'
    if allow:
        own_addresses = [entry[2] for entry in listeners if entry[2] not in ("::", "0.0.0.0")]
        own_networks = [str(ipaddress.ip_network(address)) for address in own_addresses]
        table += f"allow = {json.dumps([*allow, '127.0.0.0/8', '::1/128', *own_networks])}\n"
    elif any(is_public(address) for _, _, address in listeners):
        table += 'client_address = "transparent"\n'
    backend_ports = {}
    for port, protocol, address in listeners[1:]:
        table += "\n[[service.listener]]\n" + format_listener(port, protocol, address)
        if port != first_port:
            backend_ports.setdefault((port, protocol), FIRST_BACKEND_PORT + len(backend_ports))
            table += f"service_port = {port}\nbackend_port = {backend_ports[port, protocol]}\n"
    table += f"\n[service.replica]\nskip_wrappers = {json.dumps(skips_wrappers)}\n"
    return table + 'files = ["/etc/group","/etc/hosts","/etc/passwd"]\n'


def list_supervisor_variables(unit):
    kill_mode, notify_access = unit["KillMode"], unit["NotifyAccess"]
    is_forking = unit["Type"] == "forking"
    kills_remainder = (unit["SendSIGKILL"], unit["FinalKillSignal"]) == ("yes", "9")
    restarts = unit["Restart"] in ("always", "on-failure", "on-abnormal", "on-abort")
    conditions = {
        "LITERAL_COMMAND=1": True,
        f"KILL_MODE={kill_mode}": kill_mode in ("control-group", "process")
        or (kill_mode == "mixed" and kills_remainder),
        f"KILL_SIGNAL={unit['KillSignal']}": kill_mode == "control-group"
        and unit["KillSignal"] != "15",
        "NO_MAIN_PROCESS=1": is_forking and unit["MainPID"] == "0" and kill_mode == "control-group",
        f"PID_FILE={unit.get('PIDFile')}": is_forking and unit.get("PIDFile"),
        "HIDE_NOTIFY_SOCKET=1": is_forking and notify_access == "none",
        "FORKING=1": is_forking and notify_access != "none",
        "NOTIFY_ACCESS=main": notify_access in ("main", "exec"),
        f"RESTARTS_WITH_STORE={unit['Restart']}": restarts and int(unit["FileDescriptorStoreMax"]),
    }
    return [f"TOCSIN_{variable}" for variable, is_set in conditions.items() if is_set]


def format_drop_in(name, unit, prefix, command):
    capabilities = set(unit["CapabilityBoundingSet"].split())
    lines = {
        "[Unit]\nWants=tocsin.service\nAfter=tocsin.service": True,
        "Wants=tocsin-stop-record@%N.service": unit.get("ExecStop"),
        "[Service]\nPIDFile=\nExecStart=": True,
        f"ExecStart={prefix}/usr/bin/tocsin exec --service {name} -- {command}": True,
        f"ExecStopPost=-+/bin/rm -f {unit.get('PIDFile')}": unit.get("PIDFile"),
        f"ExecStop=-{prefix.replace('-', '')}/usr/lib/tocsin/tocsin-supervisor --flush-signals": (
            unit.get("ExecStop")
        ),
        f"Environment={' '.join(list_supervisor_variables(unit))}": True,
        "Type=notify": unit["Type"] == "forking",
        "NotifyAccess=all": unit["Type"].startswith("notify") or unit["NotifyAccess"] == "main",
        f"SystemCallFilter={SUPERVISOR_SYSCALLS}": len(unit.get("SystemCallFilter", "")) > 1,
        "RestrictAddressFamilies=AF_UNIX AF_INET AF_NETLINK": (
            len(unit.get("RestrictAddressFamilies", "")) > 1
        ),
        "CapabilityBoundingSet=CAP_SYS_PTRACE CAP_KILL": unit.get("User", "root") == "root"
        and "cap_setuid" in capabilities
        and not {"cap_sys_ptrace", "cap_kill"} <= capabilities,
    }
    return "".join(f"{line}\n" for line, is_needed in lines.items() if is_needed)


def wrap_unit(host, name, allow=()):
    """Restart the unit behind the guard, in observe mode, and wait for its first build."""
    unit = read_properties(host, name)
    sockets = list_sockets(host, unit["ControlGroup"])
    listeners = select_listeners(sockets)
    prefix, command = re.fullmatch(r"([-+!:]*)(.*)", read_start_command(host, name)).groups()
    server_pid = next(pids[0] for port, _, _, pids in sockets if port == listeners[0][0])
    script = f"realpath -m /proc/{server_pid}/exe {command.split()[0]}"
    paths = host.run_shell(script).stdout.split()
    table = format_table(name, unit, listeners, allow, skips_wrappers=paths[0] != paths[1])

    if "transparent" in table and not os.path.exists(
        host.root / "etc/systemd/system/tocsin-guard.service.d/transparent.conf"
    ):
        host.run_shell(
            """cp -r /usr/share/tocsin/examples/redis/tocsin-guard.service.d /etc/systemd/system/
            systemctl daemon-reload
            systemctl restart tocsin-guard tocsin"""
        )
    marker = f"tocsin service adopt {name}.service\n"
    host.append_config(f"\n# BEGIN {marker}{table}\n# END {marker}")
    host.run_shell(f"systemctl stop {name}")
    drop_in = format_drop_in(name, unit, prefix, command)
    host.write_file(f"/etc/systemd/system/{name}.service.d/tocsin.conf", drop_in)
    host.run("config", "reload")
    host.start_unit(name)
    wait_until(
        lambda: any(
            service["name"] == name and "build_id" in service
            for service in host.query("service", "list")
        )
    )
