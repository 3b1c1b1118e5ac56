"""Random operator actions on a packaged host with a filter, under writes and known exploits."""

import contextlib
import os
import random
import threading

import pytest

from harness.cluster import wait_until
from tests.system.execution_filters import wait_for_service
from tests.system.systemd_host import create_systemd_host
from tests.system.test_redis_attached import PORT, UNIT
from tests.system.test_unchecked_starts import adopt_redis, raise_alert
from toys.redis_module.commands import TRIGGER, encode_command, exchange_messages

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the units run as several users")

EDIT = "sed -i /etc/tocsin/tocsin.toml -e"
# {step} is the action's index.
ACTIONS = {
    "rename": f"""{EDIT} 's/^name = .*/name = "redis-{{step}}"/'; systemctl reload tocsin""",
    "name_alias": f"""{EDIT} 's/^unit = .*/unit = "redis.service"/'; systemctl reload tocsin""",
    "name_unit": f"""{EDIT} 's/^unit = .*/unit = "{UNIT}.service"/'; systemctl reload tocsin""",
    "move_data": f"""systemctl stop tocsin; cd /var/lib/tocsin; mv data* data-{{step}}
        {EDIT} '/^data_directory/d; 1i data_directory = "/var/lib/tocsin/data-{{step}}"'
        systemctl start tocsin""",
    "restart_agent": "systemctl restart tocsin",
    "restart_guard": "systemctl restart tocsin-guard",
    "restart_loader": "systemctl restart tocsin-loader",
    "reinstall": "dpkg --no-triggers --install /run/tocsin.deb",
    "revert": f"systemctl revert {UNIT}",
    "restart_unit": f"systemctl reset-failed {UNIT}; systemctl restart {UNIT}",
}


@contextlib.contextmanager
def repeat_request(host, message):
    """Yield the list of the replies, which grows. A refused connection has none."""
    replies = []
    is_stopped = threading.Event()

    def send_requests():
        with host.enter_network():
            while not is_stopped.wait(0.02):
                with contextlib.suppress(OSError):
                    replies.append(exchange_messages(PORT, [message]))

    thread = threading.Thread(target=send_requests)
    thread.start()
    try:
        yield replies
    finally:
        is_stopped.set()
        thread.join()


def list_counts(replies):
    return [int(reply.split()[0][1:]) for reply in replies if reply.startswith(b":")]


@pytest.mark.parametrize("seed", [1])
def test_no_action_admits_a_known_exploit_or_loses_a_write(package_path, tmp_path, seed):
    with create_systemd_host(package_path, tmp_path) as host:
        host.copy_package(package_path)
        host.run_shell(f"systemctl enable {UNIT}")
        adopt_redis(host)
        raise_alert(host)
        wait_for_service(host, lambda entry: entry["serving"] and entry["covered_filter_count"])
        with (
            repeat_request(host, encode_command(b"INCR", b"parcels")) as replies,
            repeat_request(host, TRIGGER) as trigger_replies,
        ):
            first_index = 0
            for step, name in enumerate(random.Random(seed).sample(list(ACTIONS), len(ACTIONS))):
                host.run_shell(ACTIONS[name].format(step=step))
                host.wait_until_serving()
                # Status says that it serves, so both clients must get further.
                write_count, trigger_count = len(list_counts(replies)), len(trigger_replies)
                wait_until(lambda: len(list_counts(replies)) > write_count + 1)
                wait_until(lambda: len(trigger_replies) > trigger_count + 1)
                # Redis saves nothing here, so only its own restart may begin a new count.
                if name == "restart_unit":
                    first_index = write_count + 1
                counts = list_counts(replies)[first_index:]
                assert counts == sorted(set(counts)), name
                journal = host.run_shell(f"journalctl --sync; journalctl -u {UNIT}").stdout
                assert journal.count("Main process exited") == 1, name
