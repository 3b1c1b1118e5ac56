# A bug without an execution filter overloads the verifier

Found by independent model testers at a488f1a: `uncovered-bug-overloads-verifier`, `uncovered_bug_fails_clients`.

**Symptom.** After one alert for a build without call frame information, most benign sessions timed out at a quarter of the earlier load.

**Cause.** Without a check, only the verifier can see a variant that does not crash, so it ran all input: about 600 requests/s on four cores.

**Fix.** The trace that derives the input filter also finds the entry of the overflowed function. Screening replicas get breakpoints there, and only input that runs the function goes to the verifier. A breakpoint on the branch alone was rejected, because a variant can take another exit. Both scenarios now hold; the first verifies 2,433 of 12,240 requests.

**Cost.** One isolated run for each other request, and one restart of the screeners for each such bug.

**Open.** Input that runs the function keeps the verifier's rate. So does all input if the trace gives no breakpoints, as with TLS, on Windows, for an injection, or for a pointer outside the function's frame, which any other code may call.

**Tests.** `tests/system/test_unchecked_bugs.py`.
