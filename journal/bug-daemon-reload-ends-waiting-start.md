# A daemon-reload ends a start that waits for the agent

- **Found by** a run of the system tests.
- **Symptom.** Once a unit had waited for the agent for longer than `TimeoutStartSec=`, `systemctl daemon-reload` failed
  its start.
- **Cause.** At a reload systemd computes the deadline again from the time of the state change, and forgets
  `EXTEND_TIMEOUT_USEC=`. Only a message that arrives during the reload is read before the timer runs. The supervisor
  sent one each second; the test passed because its reload coincided with the fifth.
- **Fix.** While it waits, the supervisor sends the message every 5 ms, unless the previous one is unread. Limits: below
  a start script the interval stays 1 s, and a reload between the agent's answer and the service's readiness still
  restores the original deadline.
- **Test.** `test_start_without_the_agent_survives_reloads_of_systemd`.
