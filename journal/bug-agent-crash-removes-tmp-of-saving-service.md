# Agent crash removes tmp of saving service

Found by an independent model tester at fde8cb0.

After a crash of the packaged agent, a `command` service that saves through a file in /tmp loses 20
of 20 confirmed writes.

Cause: Inferred: packaging/systemd/tocsin.service has PrivateTmp=yes and KillMode=process, so
systemd removes the private /tmp when the agent dies, while the service still saves.

In 0.4.0: Yes (by SIGKILL).

Fix: The unit mounts a tmpfs on /tmp and /var/tmp, which lasts as long as its processes. These files
now use memory.

Test: `test_command_service_keeps_tmp_after_a_crash_of_the_packaged_agent`.
