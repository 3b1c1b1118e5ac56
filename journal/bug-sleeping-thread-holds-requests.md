# A thread that a request started made every replay inconclusive

- **Found by** a model tester at b78bf57a.
- **Symptom.** With a lazily started `for (;;) sleep(60)`, benign requests failed after an injection alert; version 0.4.0 answered them.
  In both versions a patch retired no filter, and all requests failed.
- **Cause.** Any [skipped sleep](bug-long-sleep-passes-screening.md) counted as one that may hide a violation.
- **Fix.** One more replay ends each such sleep at once, up to 16 times. Only a possible violation, or a sleep that withholds the reply, is inconclusive.
- **Cost.** That replay, for input without a proof. A violation after over 16 long sleeps at one call passes screening.
- **Test.** `tests/system/test_sleeping_threads.py`.
