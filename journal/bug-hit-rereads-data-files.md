# Every hit of a critical-call check searched the replica's files again

Found by a run of `benchmarks.protected_load` against version 0.4.0.

**Symptom.** Beside 1,000 variants/s, 22 to 135 of 400 benign sessions of `gatehouse` timed out. With version 0.4.0 none did.

**Cause.** Before it refuses a program, the check looks for its name in every file that the service's constants could name. A hit took so long that the shared replica stalled.

**Fix.** A replica reuses the result for 1 s. The live check still reads the files each time. No session failed in four runs.

**Test.** `test_replica_reads_data_files_once_for_consecutive_hits`.
