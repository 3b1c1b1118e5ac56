"""A child of this process's memory cgroup, which stands for the memory of one host."""

import contextlib
import os
import signal
import tempfile
from pathlib import Path

from harness.cluster import wait_until


class MemoryGroup:
    """Raises OSError if this process cannot create a cgroup with the memory controller."""

    def __init__(self) -> None:
        lines = Path("/proc/self/cgroup").read_text().splitlines()
        paths = dict(line.split(":", 2)[1:] for line in lines)
        is_version_1 = "memory" in paths
        parent = "/memory" + paths["memory"] if is_version_1 else paths[""]
        self.directory = Path(tempfile.mkdtemp(prefix="tocsin-", dir="/sys/fs/cgroup" + parent))
        self.limit_path, self.usage_path, self.event_path = (
            self.directory / f"memory.{name}"
            for name in (
                ("limit_in_bytes", "usage_in_bytes", "oom_control")
                if is_version_1
                else ("max", "current", "events")
            )
        )
        if not self.limit_path.exists():
            self.directory.rmdir()
            raise OSError(f"the children of cgroup={parent} have no memory controller")

    def get_wrapper(self) -> list[str]:
        """Return the prefix that runs a command in the group."""
        return ["sh", "-c", 'echo $$ >"$0" && exec "$@"', str(self.directory / "cgroup.procs")]

    def set_limit(self, mebibytes: int) -> None:
        self.limit_path.write_text(str(mebibytes << 20))

    def get_anonymous_mebibytes(self) -> int:
        """Return the usage without the page cache, which the kernel can reclaim."""
        fields = dict(map(str.split, (self.directory / "memory.stat").read_text().splitlines()))
        cache_bytes = int(fields["active_file"]) + int(fields["inactive_file"])
        return (int(self.usage_path.read_text()) - cache_bytes) >> 20

    def get_oom_kill_count(self) -> int:
        return int(dict(map(str.split, self.event_path.read_text().splitlines()))["oom_kill"])

    def close(self) -> None:
        """Kill the group's processes, and remove it."""
        wait_until(self.try_remove)

    def try_remove(self) -> bool:
        for pid in map(int, (self.directory / "cgroup.procs").read_text().split()):
            with contextlib.suppress(ProcessLookupError):
                if pid != 0:  # A process of another PID namespace.
                    os.kill(pid, signal.SIGKILL)
        with contextlib.suppress(OSError):
            self.directory.rmdir()
        return not self.directory.exists()
