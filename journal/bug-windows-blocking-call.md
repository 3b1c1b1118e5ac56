# On Windows, a thread in a blocking pipe call counted as running

- **Found by:** independent model testers at a488f1a (`synchronous-wait-never-idle`, `late-wait-stalls-screening`).
- **Symptom:** No replica became ready, so the service had no protection. If the thread started later, each screened
  request took 6 s.
- **Cause:** Only 13 listed system calls counted as waits.
- **Fix:** Every system call counts once a thread has stayed in it without using CPU time: 50 ms for I/O control, lock
  and notification calls, and 1 s for the others.
- **Cost:** A replica that spends over 1 s in one write or flush counts as idle.
- **Test:** `test_way_of_waiting_prevents_neither_proof_nor_screening`.
