"""The capture stays frozen for only 2 s, so a host that stalls after a crash raises no alert (K11, B8).

The service is observed, so its clients continue. --control sends no later requests.
"""

import signal
import time

from limits_common import IS_CONTROL, Environment, build_trigger, run_check, send_request, wait_until

STALL_SECONDS = 2.5


def check_promise():
    with Environment() as environment:
        service = environment.add_service(mode="observe", shadow_share=0.0)
        environment.start()
        environment.host.send_signal(signal.SIGSTOP)
        send_request(build_trigger(), source="127.66.0.1")
        wait_until(lambda: service.start_count == 2 and send_request() == "PONG")
        time.sleep(STALL_SECONDS)
        for _ in range(0 if IS_CONTROL else 6000):
            send_request()
        environment.host.send_signal(signal.SIGCONT)
        read_events = environment.host.read_events
        wait_until(lambda: read_events("alert_raised") or read_events("crash_unexplained"), 120)
        alert_count = len(read_events("alert_raised"))
    return alert_count == 1, f"expected 1 alert; actual {alert_count}"


run_check(check_promise)
