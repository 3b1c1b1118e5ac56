"""After an update, a service stays closed until its own alerts of effects are checked again."""

import shutil
import signal

from harness.cluster import TOY_DIRECTORY, wait_until
from tests.system.effect_toys import start_hosts
from tests.system.execution_filters import wait_for_coverage
from tests.system.runtime_toys import TOYS
from toys import client


def test_update_opens_after_the_filter_for_the_new_build(tmp_path):
    toy = TOYS["quotes-node"]
    program, source_path, *arguments = toy.get_command(TOY_DIRECTORY, False)
    script_path = tmp_path / "server.js"
    shutil.copy(source_path, script_path)
    with start_hosts(tmp_path, "proxy", [program, script_path, *arguments], 1) as (host,):
        client.run_session(toy, host.port, toy.build_trigger())
        wait_for_coverage(host)
        host.stop(signal.SIGTERM)
        script_path.write_text("\n" + script_path.read_text())
        opening_count = len(host.read_events("gate_opened"))
        host.start()
        opening = wait_until(lambda: host.read_events("gate_opened")[opening_count:])[0]
        enforced_ids = {
            event["filter_id"]
            for event in host.read_events("filter_enforced")
            if event["time_unix_ns"] <= opening["time_unix_ns"]
        }
        assert len(enforced_ids) == 2
