# User job delays ssh restart

- **Found by** an independent model tester at fde8cb0. Version 0.4.0 has it too.
- **Symptom.** One user's background script made `systemctl restart ssh` a 94 s outage.
- **Cause.** The supervisor was `$MAINPID`, and had to wait for every process that it traces. Killing them [lost
  data](bug-stop-kills-worker-of-other-user.md).
- **Fix.** [The proxy](bug-supervisor-preempts-stop-script.md) ends, and the old supervisor stays for as long as the
  job. The agent replaces it with the new one, whereupon it resets its processes' guarded connections, since it gets no
  more filters. Without `TOCSIN_KILL_MODE=process`, only jobs that ignore SIGTERM are left, after 3 s.
- **Test.** `test_job_of_another_user_does_not_delay_a_stop`,
  `test_process_kill_mode_leaves_a_job_running_through_a_restart`.
