"""Windows: after a listed file is edited, no screening replica starts (X3, F32).

The operator edits the service's configuration file, and has not restarted it yet. A variant of a
covered bug then passes unscreened and ends the service. With --control the file stays as it was.
"""

import time

import windows_common as common

SOURCE = r"""
static void initialize_service(int argument_count, char** arguments) {}
static long handle_request(char command, const char* data, size_t length) {
  copy_label(data, length);
  return 0;
}
"""


def check_promise():
    with common.Fleet(2) as fleet:
        origin, peer = fleet.hosts
        program = fleet.compile_program("service.exe", common.SERVICE_PROLOGUE + SOURCE)
        path = fleet.service_directory / "service.ini"
        path.write_text("level=1\n")
        fleet.add_service(
            [program, "{port}"],
            replica={"files": [common.to_windows_path(path)]},
        )
        fleet.cluster.start()
        time.sleep(2)
        if not common.IS_CONTROL:
            path.write_text("level=2\n")
        common.exchange(origin, common.make_overflow())
        peer.wait_for_status(lambda status: status["services"][0]["covered_filter_count"] == 1)
        process_id = int(common.exchange(peer, b"I\n"))
        time.sleep(5)
        status = peer.get_status()
        print(f"can_verify={status['services'][0]['can_verify']} warnings={status['warnings']}")
        common.exchange(peer, common.make_overflow(filler=b"h"))
        has_restarted = int(common.exchange(peer, b"I\n")) != process_id
        return {"has_restarted": False}, {"has_restarted": has_restarted}


common.run_check(check_promise)
