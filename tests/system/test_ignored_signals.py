"""Behind the proxy a service is always traced, so the signals that it ignores still wake it."""

import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import BINARY_DIRECTORY, TIMEOUT_SECONDS, wait_until
from tests.system.execution_filters import wait_for_service

WRITE_BYTES = 4 << 20
EPOLL_WAIT_NUMBER, WRITE_NUMBER = "232", "1"


def run_command(port, command):
    with socket.create_connection(("127.0.0.1", port), 4 * TIMEOUT_SECONDS) as connection:
        connection.sendall(f"{command} 0\n".encode())
        return int(connection.makefile().readline())


def list_blocked_calls(process_id):
    paths = Path(f"/proc/{process_id}/task").glob("*/syscall")
    return {path.read_text().split()[0] for path in paths}


def test_child_exit_ends_no_blocking_call_of_another_thread(create_cluster):
    cluster = create_cluster(1)
    (host,) = cluster
    command = [str(BINARY_DIRECTORY / "sandbox-fixtures/overflow_service_o2"), "{port}"]
    host.add_service(name="toy", listen=host.listen, command=command, shadow_share=0)
    cluster.start()
    process_id = wait_for_service(host, lambda status: status["serving"])["pid"]
    with ThreadPoolExecutor(4) as pool:
        wait_result = pool.submit(run_command, host.port, "wait_in_epoll")
        write_result = pool.submit(run_command, host.port, "write_blocking")
        try:
            wait_until(lambda: list_blocked_calls(process_id) >= {EPOLL_WAIT_NUMBER, WRITE_NUMBER})
            assert not any(pool.map(run_command, [host.port] * 6, ["run_children"] * 6))
        finally:
            read_bytes = run_command(host.port, "end_blocking_calls")
        assert (wait_result.result(), write_result.result()) == (1, WRITE_BYTES)
        assert read_bytes == WRITE_BYTES
