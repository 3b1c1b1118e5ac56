# Port probe causes restart loop

Found by an independent model tester at fde8cb0.

A start script that listens briefly on the port (a free-port test), before a server that needs over
5 s to listen, is restarted for ever and never serves.

Cause: service_processes.cpp:46 sets has_listened_ at the first listen of any process;
src/supervisor/linux/supervisor.cpp:133 then allows kMaxServerAbsence (5 s, not configurable),
although the main process is still starting.

In 0.4.0: No: a regression.

Fix: A process other than the main one that exits with 0 before its listener has passed two checks
does not count as a server.

Test: `test_port_probe_does_not_limit_the_start_time`.
