# One subscriber of a feed let variants pass screening

Found by a model tester at dc084b05. Version 0.4.0 has it too.

**Symptom.** After 6 MB of published data, a variant restarted the service.

**Cause.** The screener read only connections with pending input. The subscriber's filled up, and a thread blocked in `write` with the service's mutex. Later requests waited for that mutex, which looks idle.

**Fix.** Before a round with unanswered input ends, the screener also reads the idle connections. Otherwise it does so every 10 ms.

**Cost.** One `poll` of those connections.

**Test.** `test_variant_is_blocked_after_a_subscriber_has_received_megabytes`.
