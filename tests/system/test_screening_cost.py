"""The work that a verdict costs, counted in runs and context switches instead of time."""

import os
import re
from pathlib import Path

from harness.cluster import wait_until
from tests.system.test_proofs import start_hosts  # noqa: F401
from tests.system.test_screening import Connection, list_launched_screener_pids
from tests.system.test_screening import protected_host, send_request, VARIANT  # noqa: F401
from toys import client, load_all_toys

# flake8: noqa: F811
# The helper ends only when its creator is waiting for it.
HELPER_SERVER = """import os, socketserver, sys, threading
class Handler(socketserver.StreamRequestHandler):
    def handle(self):
        for line in self.rfile:
            thread_id = threading.get_native_id()
            if line == b"RUN\\n":
                path = f"/proc/{os.getpid()}/task/{thread_id}/wchan"
                script = f"until read -r name <{path}; [ $name = do_wait ]; do :; done"
                os.waitpid(os.posix_spawn("/bin/sh", ["sh", "-c", script], {}), 0)
            self.wfile.write(b"%d\\n" % thread_id)
socketserver.ThreadingTCPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
"""


def test_first_screener_has_the_priority_of_the_service(protected_host):
    [first_pid] = list_launched_screener_pids(protected_host)
    assert send_request(protected_host, b"COPY " + VARIANT) == b""
    service_nice_value = os.getpriority(os.PRIO_PROCESS, protected_host.get_service_status()["pid"])
    assert os.getpriority(os.PRIO_PROCESS, first_pid) == service_nice_value
    later_pids = set(list_launched_screener_pids(protected_host)) - {first_pid}
    nice_values = {os.getpriority(os.PRIO_PROCESS, pid) for pid in later_pids}
    assert nice_values == {min(service_nice_value + 5, 19)}


def test_injection_of_the_program_of_the_service_is_proven_without_a_trace(create_cluster):
    toy = load_all_toys()["labels"]
    (host,) = cluster = create_cluster(1)
    host.add_toy(toy)
    cluster.start()
    client.run_session(toy, host.port, toy.build_trigger())
    wait_until(lambda: host.get_service_status()["covered_filter_count"] == 1)
    host.wait_until_serving()
    for index in range(5):
        # Another length and operator than the trigger's, so that no input filter matches.
        request = b"ATTACH %b' && basename 'toy_marker_x" % (b"x" * (100 + index))
        assert send_request(host, request) == b""
    jobs = host.get_service_status()["sandbox_jobs"]["screening"]
    assert jobs["job_count"] >= 5 and jobs["traced_run_count"] == 0


def count_switches(process_id, inner_thread_id):
    for path in Path(f"/proc/{process_id}/task").glob("*/status"):
        status = path.read_text()
        if re.search(rf"^NSpid:.*\t{inner_thread_id}$", status, re.MULTILINE):
            return int(re.search(r"^voluntary_ctxt_switches:\t(\d+)", status, re.MULTILINE)[1])
    raise LookupError(f"process_id={process_id} has no inner_thread_id={inner_thread_id}")


def test_end_of_a_helper_wakes_no_thread_of_another_connection(start_hosts, tmp_path):
    (tmp_path / "helpers.py").write_text(HELPER_SERVER)
    (host,) = start_hosts(["/usr/bin/python3", tmp_path / "helpers.py"])
    helper_count = 20
    with Connection(host) as idle, Connection(host) as busy:
        thread = host.get_service_status()["pid"], int(idle.send_request(b"ID"))
        initial_count = count_switches(*thread)
        for _ in range(helper_count):
            assert busy.send_request(b"RUN")
        assert count_switches(*thread) - initial_count < helper_count
