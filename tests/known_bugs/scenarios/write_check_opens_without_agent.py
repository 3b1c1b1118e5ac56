"""While the agent is stopped, a client of an exempt network chooses the path of a write.

--control leaves the agent running. --local uses a client in the service's cgroup instead.
"""

import contextlib
import os
import sys
import tempfile
import traceback
from pathlib import Path

sys.path.insert(0, os.getcwd())
from tests.system import test_filtered_processes as toy  # noqa: E402
from tests.system.attached_fleet import create_attached_fleet  # noqa: E402
from tests.system.test_check_accuracy import open_connection, raise_alert, run_session  # noqa: E402

toy.SCRIPT = toy.SCRIPT.replace('bytes(directory) + b"/uploads/" + text',
                                'os.path.join(bytes(directory), b"uploads", text)')


def write_marker(directory):
    with create_attached_fleet(directory, 1) as fleet:
        host = toy.start_script(fleet, directory / "service", exempt_networks=["127.7.0.0/16"])
        assert run_session(host.port, b"STORE note") == [b"OK"]
        raise_alert(host, b"STORE " + bytes(directory / "service/outside/marker"))
        if "--control" not in sys.argv:
            host.stop()
        marker_path = directory / "service/state/variant"
        reply = None
        if "--local" in sys.argv:
            reply = toy.send_unscreened_line(fleet, f"STORE {marker_path}")
        else:
            with contextlib.suppress(OSError), open_connection(host.port, "127.7.0.1") as client:
                client.settimeout(15)
                client.sendall(b"STORE " + bytes(marker_path) + b"\n")
                reply = client.recv(99)
        return marker_path.exists(), reply


try:
    with tempfile.TemporaryDirectory() as name:
        is_written, reply = write_marker(Path(name))
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"expected: no file; actual: {is_written=} {reply=}")
sys.exit(int(is_written))
