# User job delays ssh restart

Found by an independent model tester at fde8cb0.

With the openssh example, one user's background script with a clean-up trap makes `systemctl restart
ssh` a 94 s outage (under 2 s without Tocsin).

Cause: src/supervisor/linux/supervisor.cpp:154: after SIGTERM the supervisor waits for every process
without a limit, also when the main process has ended and KillMode=process would not wait.
service_processes.cpp:161 does not signal the script's child.

In 0.4.0: Yes.

Open. An attempt gave other users' processes in other sessions SIGKILL after 3 s. It was undone
because it lost data (bug-stop-kills-worker-of-other-user.md). Leaving the job running, as systemd
would, is not possible either: its seccomp filter needs the supervisor as its tracer.

Test: `test_job_of_another_user_does_not_delay_a_stop` is expected to fail.
