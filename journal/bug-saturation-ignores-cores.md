# Saturation was judged from the whole machine

Found in a study of intermittent tests.

**Symptom.** An agent with idle cores, or beside niced batch jobs, deferred its optional work. One on two overloaded cores of 32 did not.

**Cause.** `is_cpu_saturated` compared the machine's runnable tasks with all its cores.

**Fix.** Above two runnable tasks for each own core, it also samples `/proc/stat`, which has the idle and the niced time of each core.

**Open.** The kernel counts a `SCHED_IDLE` task with nice 0 as a normal one everywhere but in its own `/proc` entry, and [a scan costs too much](ci-time.md). A first reading has no interval; sampling all the time would wake every idle agent.

**Tests.** `CpuLoad`.

**Cost.** At most ten reads of `/proc/stat` a second, on a busy machine.
