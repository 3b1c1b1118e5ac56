# `can_verify` stayed false after replicas could start again

Found by an independent model tester at 0c3dafc4.

**Symptom.** After a task limit was lifted, `can_verify` stayed false for at least 75 s.

**Cause.** Only a job's report or a new primary worker cleared the error, and an idle host has neither.

**Fix.** A primary with that error ends after `idle_timeout`, like the other workers. Its successor starts a replica, with the usual back-off.

**Tests.** `clears_the_error_of_a_replica_without_a_further_job`.

**Cost.** One start of a worker.
