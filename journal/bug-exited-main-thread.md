# A service whose main thread has exited cannot be traced before Linux 6.9 (open)

- **Found by** a review of kernel interfaces, by reading.
- **Symptom.** Such a service gets only exact-match input filters, and a later `bind` fails.
- **Cause.** Those kernels have no process descriptor for a thread other than the main one.
- **Fix.** None was attempted. It has no test, because it needs an older kernel.
