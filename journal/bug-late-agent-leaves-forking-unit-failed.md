# Late agent leaves forking unit failed

Found by an independent model tester at fde8cb0.

If the agent does not answer for over 90 s while an adopted forking unit starts, the unit times out
and stays failed after the agent returns. The apache, dnsmasq, nginx and postfix examples have the
same Type=.

Cause: src/adoption/linux/adoption_plan.cpp:140 sets Type=notify, so the wait for the agent counts
against TimeoutStartSec=. The supervisor sends no EXTEND_TIMEOUT_USEC=.

In 0.4.0: No: a regression.

Fix: The supervisor extends the start timeout until the agent answers.

Test: `test_start_does_not_time_out_without_the_agent`.
