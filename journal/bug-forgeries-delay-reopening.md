# Forgeries kept returning sites closed for up to 20 s

- **Found by:** a study of 0c3dafc4 with real agents: 8.7 s among 1,000 and 20.7 s among 10,000, against a promise of 3 s.
- **Symptom:** At 14498a48, six sites of a drill (130 hosts in 30 sites, 30% hostile, 80 ms, 5% loss, a cut of 14 s) opened 4.3 to 10.6 s after the heal. Their filters were saved long before.
- **Cause 1:** Forgers keep the relayed logs of all witnesses different, so a returning host needed each witness's root node only to learn that it held no other verified claim.
  A witness of a site with 41 of them may send 500 bytes per second. The nodes trickled in for 10 s, and each postponed the deadline by 1.25 s.
  An earlier fix attested only the verified claims above eight relayed origins. This drill has four.
- **Cause 2:** A host without a forger of its own build nearby awaited every forgery for other builds, up to 64 checks. After that it still awaited a queue that the forgers filled faster than it drained.
- **Why the simulator had missed it:** its tests of heals had no such combination. With Zipf sizes, forgers that are active during the cut and checks of 20 ms or more, the unchanged simulator took over 13 s.
- **Fix:** The digest in a statement has three hashes ([lease](../docs/lease.md)). Witnesses that have checked their relayed alerts on the host's builds lower its threshold of suspicion from 64 checks to 8.
- **Test:** `HealAmongForgers` in `tests/sim/heal_among_forgers_test.cpp`.
- **Cost:** A returning host of 0.6.0 no longer recognises the digest of a witness that relays alerts, and fetches its root. Among liars, the ninth relayed alert can now come after the opening.

| Option | Result |
|---|---|
| Index nodes postpone nothing | Rejected on paper: a lone witness may be the last whose root arrives |
| Attest only the verified claims once one origin has over eight records | Simulation: 9.4 s, or over 13. Relays carried six records of each forger, and any threshold can be undercut |
| Always send both hashes | Most sites opened in 1.5 s, and those of cause 2 in 8 s. The hash of all claims has 56 bits, so it is salted with the root against a birthday attack |
| Also skip whatever a witness of the same builds has checked | **A regression**, which a reviewer showed: witnesses whose environment hid the bug let a host open 8 s before a large, true alert. The host must now suspect liars itself |
| Rate-limit the checks of refuted origins | No gain, because they came from other sites. It would also slow a patched host's catch-up |
| Do not await them | Chosen. With checks of 100 ms, 19 of 20 simulated heals took under 3 s, and one 3.06 s |

With real processes, after the first change alone, the six sites took 2.1 to 21.8 s on an overloaded machine. With both, 12 sites of two seeds took 1.0 to 2.5 s.
With the final version, six more took 1.6 to 2.2 s.

**Still open.** A tenth of that fleet, killed in an outbreak, opened up to 8.7 s after the restart, against 14.7 s before (one run each, on a machine with other load). The services took
3.5 to 4.7 s to start, and the gates 2.4 to 4.1 s more. In 2 of 100 simulated restarts at the start of an attack, new relayed forgeries postponed the opening to 3.4 and 3.8 s.
That host had no reason yet to suspect liars, and each forgery might have been a true alert.
