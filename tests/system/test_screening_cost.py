"""Work that would make a flood of variants stall the replicas."""

from pathlib import Path

from tests.system.test_check_accuracy import raise_alert
from tests.system.test_proofs import data_path, start_hosts, start_toy  # noqa: F401
from tests.system.test_screening import get_guard_status, list_screener_pids, send_request

# flake8: noqa: F811
HIT_COUNT = 100
FILE_BYTES = 1_000_000


def count_read_bytes(pid):
    return int(Path(f"/proc/{pid}/io").read_text().split()[1])


def test_replica_reads_data_files_once_for_consecutive_hits(start_toy, data_path):
    data_path.write_text("-" * FILE_BYTES)
    loop = f"for(int(index)=0;index<{HIT_COUNT};++index)run_program((char*[]){{line,NULL}})"
    flags = f"-DCONDITION=!access(DATA_PATH,0) -DACTION=({{{loop};0;}})"
    (host,) = start_toy("program_runner.c", flags, replica={"files": [str(data_path)]})
    raise_alert(host, b"/usr/bin/inertmissingtool")
    assert send_request(host, b"/usr/bin/inertothertool") == b""
    assert get_guard_status(host)["blocked_count"] == 1
    assert max(map(count_read_bytes, list_screener_pids(host))) < HIT_COUNT * FILE_BYTES / 2
