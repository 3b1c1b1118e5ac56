# Each observer walked the holds of all services

**Found by** a system call trace of one observer in a drill of 100 hosts, at 14498a48.

**How it showed.** Among 1,000 hosts on one machine, the enforcement took 89 ms instead of 0.6.0's 35 to 45.

**Cause.** One kernel map has the holds and marks of all services. An observer read it twice at each update and each second, with one `bpf` call for each entry,
so the machine's work grew with the square of the number of filtered services.

**Fix.** One pass of batched look-ups, and none at the first filter of a service without holds. [outbreak-cpu-time.md](outbreak-cpu-time.md) has the gains.

**Test.** `ModuleHoldsTest.lists_only_its_own_processes_from_several_batches` covers the result. No test asserts the speed.
