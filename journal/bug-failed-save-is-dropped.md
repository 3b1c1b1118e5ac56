# Directives and rosters were lost on a full disk

Found by independent model testers at a488f1a: `directive_lost_on_full_disk`, `roster_lost_on_full_disk`, and the events of `wrong_owner_loses_events_silently`.

**Symptom.** After a restart a cancelled directive returned, and a removed host was trusted again.

**Cause.** `BackgroundWriter` logged a failed write and dropped it, and the command replied before the write.

**Fix.** The newest write of each file is repeated every second, and status lists the failures, also that of the event log. A directive command waits for the write, and fails if that does.

**Tests.** `BackgroundWriterTest`, `test_directive_that_cannot_be_saved_fails_and_is_saved_later`.
