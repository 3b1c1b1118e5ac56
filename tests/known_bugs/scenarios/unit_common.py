"""Shared set-up for scenarios that compare the unit "store" with and without Tocsin."""

from operator_common import IS_CONTROL, start_systemd_host, wait_until, wrap_unit

UNIT_HEADER = """[Service]
User=www-data
StateDirectory=store
WorkingDirectory=/var/lib/store
"""


def send_request(host, text):
    script = f"exec 3<>/dev/tcp/127.0.0.1/7000; printf {text} >&3; cat <&3"
    return host.run_shell(f"timeout 3 bash -c '{script}'", check=False).stdout


def start_store(directory, exit_stack, settings, files, is_adopted=not IS_CONTROL):
    """Return a host whose unit answers "ping" on port 7000. `files` maps paths to their text."""
    host = start_systemd_host(directory, exit_stack)
    for path, text in files.items():
        host.write_file(path, text)
    host.write_file("/etc/systemd/system/store.service", UNIT_HEADER + settings)
    host.start_unit("store")
    wait_until(lambda: send_request(host, "ping"))
    if is_adopted:
        wrap_unit(host, "store")
        wait_until(lambda: send_request(host, "ping"))
    return host
