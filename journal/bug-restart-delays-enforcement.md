# A restart on saturated cores delays the enforcement (open)

**Found by** a hostile drill of 1,000 hosts at d2244c07: the last filter was derived after 916 ms, and enforced after 2,704.

**How it shows.** `tocsin drill --hosts 200 --sites 8 --hostile 0.3 --variants 400 --benign-rate 20` on six cores of a busy machine, seeds 7102 and 7104: the slowest hosts took 2.8 and 2.7 s
from `filter_derived` to `filter_enforced`. Each of the six hosts that were examined had lost its service to a variant before it had the filter.
Two reported `service_started` within 32 ms before the enforcement, two earlier and two not before it. Earlier commits were not run with these options, so it is unknown whether this is new.

**Probable cause, not confirmed.** The observer raises its priority only once it has read the update. After a crash it scans the new process at nice 0, behind the checks of all hosts that share its core.
The guard waits for the loader's work after a restart, which is also at nice 0, and may be the cause instead.

**Not fixed.** The agent could raise the observer's priority as it does the supervisor's, but it needs the observer's process ID in a message for that ([why](host-critical-path.md#tried-or-rejected)).

**No test.** The delay needs saturated cores, and tests assert no speed.
