# A new fleet's only witness let a host open without a missed alert

- **Found by:** an independent model tester at 96f2bbb9 (`new_fleet_opens_without_missed_alert`).
- **Symptom:** After the first host's site restarted, a host there opened 57 to 190 ms before it had a filter that three hosts of another site had.
- **Cause:** The only witness is its own quorum, so it attested its empty relay log at once. Hosts on probation in other sites are neither witnesses nor neighbours, so nobody awaited them.
- **Fix:** After its start that witness neither opens nor attests until repair has requested nothing for one reply timeout, and for at most 20 s, like the opening rule for other senders.
- **Cost:** While a fleet with several sites has one witness, that host's restart takes at least 1.25 s longer, which can close the others. An alert whose transfer or check outlasts the timeout still arrives after the opening.
- **Test:** `test_only_witness_awaits_the_other_sites_before_it_attests` in `tests/system/test_fleet_recovery.py`.
