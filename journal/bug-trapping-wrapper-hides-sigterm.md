# Trapping wrapper hides sigterm

Found by an independent model tester at fde8cb0.

A `command` start script with `trap 'rm ...' EXIT INT TERM` and a foreground server: at a normal
stop of the agent the server gets only SIGKILL, and loses 100 of 100 confirmed writes.

Cause: src/supervisor/linux/service_processes.cpp:161 signals only root processes, and the shell
defers its trap until the child ends. The known server_id_ is never signalled.

In 0.4.0: Yes.

Fix: If a wrapper only resumes its wait after SIGTERM, its foreground child that leads to the server
gets SIGTERM.

Test: `test_server_saves_although_its_wrapper_defers_a_trap`.
