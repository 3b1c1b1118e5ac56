# A connection without data reached a healthy service three times

Found by independent model testers at a488f1a: `silent_connection_runs_three_times`.

**Symptom.** 5 connections ran 15 jobs.

**Cause.** Any close of an unused connection was retried twice, in case the service had exited.

**Fix.** A retry needs evidence that the run has ended: the orphan mark, a missing listener, or a changed back end. The guard waits 100 ms for it, because a stopping service closes its connections and its listener in either order. A TLS handshake that failed because of a ticket is still repeated once. Two tests that expected the retries without a restart now restart the service, or expect one connection.

**Tests.** `connects_once_for_a_client_that_a_running_service_closes`.
