# Open: the large promise check failed P2, P6 and P8

- **Found by:** a model, with `python3 -m tests.promises large --seed 9202` at 4b07609 on 32 otherwise idle cores. Seed
  9101 had passed at 14f0b38 on 13 cores.
- **Symptom:** After the first minute, sessions timed out on 24 of 48 hosts. 68 of 605 saves took over 3 s, one proof
  took 12.8 s to save, and one host reopened after 36 s. The load average reached 177. The other promises held.
- **Cause:** Not traced. The sampled timeouts were of witness services, for one of which status warned of a bug without
  an execution filter, so [the overload of the verifier](bug-uncovered-bug-overloads-verifier.md) is likely. A
  regression between the two commits is not excluded.
- **Fix:** None yet.
- **Test:** That command. It passed at a56dd58, as did seed 9303, which does not show a fix.
