# A verdict claims no more than the replay showed

## Problem

Version 0.5.0 had three verdicts, and "refuted" meant only that no proof was found.

- An Apache whose replica lacked its password file was shown as patched. The same trigger then crashed it.
- A build with a larger buffer was shown as patched, and a host's state depended on which host was asked.
- A replica limit was a refutation in the overlay, which penalised the sender of a true alert.
- 343 lines guessed whether a skipped helper or a stub mattered to a proof. Model testers broke each guess in both directions.

## What had failed before

| Attempt | Result |
|---|---|
| A proof must hold when every helper fails | It hid exploits behind `system("mkdir -p spool")`. |
| Only a helper that can read the controlling bytes must fail | A helper without arguments that reads a live file gave every host a false filter. Times, ports and random arguments each needed another rule. |
| Three substitute outputs, the longest of 74 bytes | A service that needs a longer output got a false overflow. |
| A proof must hold when the stub refuses the client's words | It hid an overflow by text that the service first stored in its back end. |
| Receivers and screening accept the stub | A hostile host got a filter for a bug that the back end always prevents, and screening blocked a harmless lookup. Forwarding that input instead passed real exploits. |
| The live reply tells a refusal from a hijack | A reset or a slow refusal gave a false alert, and a hijack with a reply gave none. Requiring a live crash hid every successful hijack. |
| A limit costs the sender nothing | 18 forgers caused 91 to 354 checks in 20 s, against a bound of 27 (simulation). |
| A version of the proof rules in the build ID, to retire false filters | It retired a true filter whose helper needs live data, and ended directives. |
| A new host adopts the peer's claim as the filter ID | The ID depended on the first sender, so a hostile peer could split a fleet. |

The guesses could not succeed. Take one program and one alert, and two hosts that differ only in a live data file which the helper or back
end reads. No replay may read that file (P7), so both replays are equal, but only one host is vulnerable. Blocking breaks P6 on one host, and
doing nothing breaks P2 on the other.

## Decision

**A check that acts inside the live service is right on both hosts.** So a proof that depends on a substitute installs only the execution filter,
and its first hit enables blocking. The cost is one restart or failed call on each host that is really attacked.

**A refutation needs an audit.** One more replay records what the service asks for in vain. The worker cannot see the host's files, so the agent tests
the paths. Counting every failed lookup would have made each request for an absent web page unverifiable.

**A proof needs one too.** A toy that overflows only without its file or back end got an enforced filter. No replay can supply the resource, so any such gap contains the bug.
The audit runs between the verdict and the filter, and not for a proof that the live service has confirmed. It ignores refused system calls, from which runtimes fall back, and the files of
the start: a Redis that has loaded its dump looks the same as that toy, and containment would cost it a restart. Counting every lookup contained three true alerts: OpenSSL loads
`openssl.cnf` at its first use, Apache examines `/var/www`, and PostgreSQL looks for a cache that its seed data lacks. The audit replays the challenge, which crashes at the violation.
A hijack that has only a watch as its proof runs on, and a file that it writes contains it. Counting `chmod` and `rename` at the start made Apache's forgeries unverifiable, by its temporary PID file.

**The start is audited once,** while the build is recorded. It counts TCP connections, and data files that are looked up, listed or opened for update. System directories, scripts, programs and
process ID, lock and log files do not count, nor does a directory with files of the build, which an interpreter lists.

**Penalty and budget are separate.** Only a refutation throttles its sender. An unverifiable alert, or a proof of another bug than the claimed one, moves the
sender to the shared budget of one check in 4 s.

**"Patched" is a declaration,** stored for a build and its alerts. Bound to the build alone, it would have hidden the next bug. Bound to the claimed bug ID, a hostile
host could have hidden a new exploit under an old ID. A directive would expire after 30 days.

**Fleet states come from the answers alone.** A filter is expected on a build if over 30% of its hosts report it. With the union of all reports, one liar would
mark the fleet as exposed. A fleet query gets the kind of a missing resource but not its name, which an exploit can fill with a private file.

**Old filters are checked once more.** A refutation retires one. A proof that depends on a substitute only contains it, which keeps a true filter safe.
Each filter also stores the IDs that other versions give its bug, and directives match them. The IDs themselves still differ.

## Cost

`check-cost-benchmark 1`, real processes on four cores of a shared, loaded machine, six alternating runs of each version:

| CPU ms for one check | 0.5.0 | With the audit |
|---|---|---|
| A harmless forgery | 0.7 to 1.0 | 2.4 to 3.3 |
| A true alert (three runs) | 1.7 to 5.1 | 1.8 to 2.1 |

So a forgery now costs slightly more than a true alert. The audit stops the replica at each system call, which adds 125 context switches. Fewer `ptrace` calls
for each stop gained nothing measurable. Skipping the audit unless the checkpoint's seccomp filter has seen a lookup would miss refused system calls, whose `ERRNO`
action takes precedence over `TRACE`. It was not built.

## Options that were not taken

- **Run listed helpers only, and delete `HelperRunner`.** Six cases of `test_exploit_that_needs_a_real_helper_is_proved` need a helper's real status or output, and would lose their alert. Every
  patched service that runs `grep` would be unverifiable. It stays as the one way to avoid a substitute; its result is never a guess.
- **Every proof behind a substitute is contained,** without a repetition. It is simpler, but a service that only logs through a helper or a stub would cost each host a restart.
- **An unverifiable alert keeps its old filter demoted.** Screening replicas lack the same resource, so that would screen all input for ever and stop nothing. Only a limit keeps it, because screening holds such input.

## Wrong guesses

- A skipped sleep made a real helper's result unknown. Once that meant "unverifiable", a service with a periodic thread could refute nothing. The sleep now only prevents a conclusion that the helper refused.
- The verdict for a replica that is denied the agent's key was expected to stay "refuted". It is unverifiable, which is correct: the replica lacked a file.

## Gaps that did not matter

In [an independent trial](coverage-trial.md), correct services called another service's alert unverifiable in 9 of 10 runs.

| Gap | Change |
|---|---|
| A nearby SQLite file, which nothing had opened | Each substituted database had counted as a gap of the start. It now does once the start opens it. Most had also come from [other directories](replica-files.md#ancestors-of-a-resolved-path). |
| `sitecustomize.py`, behind the proxy | Python only examines that symlink into `/etc`, and reads its compiled form. The recorder had copied only files that were opened. |
| A placeholder for the port in `Host` | It went with the minimiser's fallback to the unchanged input. |
| A directory that the live service had created for the same exploit | Not changed. The replica's `stat` fails, and it then creates the directory. But a service can be vulnerable only if the directory exists, so ignoring that would refute a true alert. |

Afterwards the Python, Node and JVM services refuted their alerts in 8 of 8 runs, on both data paths (real processes, one run each). The Go service, which has the last row, was not run again.

An attached Redis with the patched module lacked "the timers of a replay". The trigger fills two adjoining jemalloc slots, which is evidence that a watch then disproves, and the run with advanced clocks showed it again.
Evidence at the same addresses in both runs no longer counts against the timers. A Redis that loads `dump.rdb` at its start still refutes nothing.

## What remains

[Substitutes](substitutes.md) has the later rules for the start, stubs and failed audits.

- A contained bug that no execution filter fits is unprotected until the live service shows it. The two hosts above prove that no rule is right for both.
- A hostile host can make a correct service that reads a skipped helper's output show a contained filter. It never acts.
- A hostile host can make its neighbours warn of an unverifiable alert.
- Seed data counts as complete, although the live data may differ.
- Windows audits no files, connections or system calls.

## Further failed fixes up to 0.5.0

| Attempt | Result |
|---|---|
| A skipped helper always starts | A long name of an absent tool gave a false alert. |
| One repetition with an equal argument shows that the input chose it | A fifth of the hosts refuted a true alert if the service chose one of two printers at random. With 16 runs, one check in 131,072 erred. |
| A variable that varies counts as input only if it holds the raw bytes | A forged alert passed a helper that validated hexadecimal input. |
| Any live run of the program confirms an injection | `salt; check-label` gave a filter, although `check-label` had refused it. |
| A missing live reply is an acceptance, and a missing live call a refusal | An analysis that overtook the live service gave a false alert, or lost a true one. |
| Count a real helper's result | `mkdir installed` and `: > installed` succeeded only in a replica, which gave false filters. `grep` in `/proc/mounts` refuted a true alert. |
| Keep the environments of skipped helpers | They took 23 MiB of a worker. |
| Page faults and sent messages are a replica's only progress | About 1 of 80 first checks ended as a stall in the child of `posix_spawn`. Requiring four samples alone did not help; each stop of a task now counts too. |
