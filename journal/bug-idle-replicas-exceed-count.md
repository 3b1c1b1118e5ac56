# Idle replicas exceeded their limit of 64

Found by an independent model tester at 0c3dafc4.

**Symptom.** A host with 70 services kept 118 idle replicas, and later 70.

**Cause.** Each service's first worker may start in order to measure its size, and only a shortage of memory ever released one.

**Fix.** The count is a second reason for a release. Replicas with work do not count, so a job displaces none.

**Tests.** `releases_the_first_workers_beyond_the_count_once_they_have_measured`.

**Cost.** Beyond 64 services, some checks include the start of a replica.
