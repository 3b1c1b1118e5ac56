# The previous witnesses still counted after 10 s of a new quorum

- **Found by:** a model tester; reproduced at f8a12842.
- **Symptom:** A pilot host served without peers, 30 s after the hosts that a roster had added began to serve.
- **Cause:** A host skipped its heartbeat poll while either committee gave an ample lease. The new committee's evidence then aged
  until statements were urgent, which restarted the 10 s each time.
- **Fix:** Only the current committee's evidence lets a host skip the poll.
- **Cost:** One poll within the site per tick, while the current committee has no quorum.
- **Test:** `PilotHandover.previous_committee_expires_after_10_s_of_quorum`, which fails on 5 of 9 seeds without the fix.
