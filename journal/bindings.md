# Bindings, several connections and TLS

## Problem

Version 0.3.0 replayed the bytes of one connection. A replica chooses other session IDs and cookies than
the live service, has not seen a login on an earlier connection, and cannot decrypt recorded TLS. Such a
service crashed and raised no alert.

## Finding the values

- *Request bytes that occur in an earlier reply* (not built). That also binds header names and everything
  that the server echoes, and cannot tell where a value ends.
- *Compare the live reply with the replica's* (chosen). What the client chose is equal in both. The same
  comparison serves one-shot replays and screening. A token that follows from the clock is equal in both
  too, so one-shot replays also bind long fields that the client had not sent before.

An alert locates a value by field number and a 16-bit hash of the field before it, or by offset in binary
data. Anchor bytes would have put reply text into the alert. Length fields are not in the alert: each host
infers them from the message.

`tests/binding/token_formats_test.cpp` runs 33 formats with 1,000 random tokens each, through both users.
The first version passed 32 of those 66 tests. Its wrong guesses:

| Guess | Failure | Now |
|---|---|---|
| Text fields can be aligned in binary replies | Random bytes form fields and digits | Numbers there are paired by offset |
| Differing fields of equal length are tokens | `Connection` became `Keep-Alive` | A field must look generated |
| One index entry for each key | A percent-encoded form replaced the plain one | Up to four |
| The longest match wins | Three bytes of context outranked a whole token | Only differing bytes count |

Small numbers equal lengths and type codes by chance. A replay that diverges is repeated without them and
with each alone. Screening learns for each position whether replacing helps, so the first variants with a
handle of one or two digits can cost a restart.

## Screening

Variants that restarted the protected service (real processes, loaded machine):

| Change | `docks` | `weighbridge` | `drivers` |
|---|---|---|---|
| Each frame translated alone | 13 of 60 | 2 of 60 | 0 of 60 |
| A token may span frames; three digits suffice (fb6f30e) | 6 of 400 | 0 of 400 | 1 of 400 |
| A replica's latest value supersedes earlier ones | 9 of 800 | | 0 of 800 |
| A token may span the reply to a pipelined request (47a0b09) | 0 of 3,000 | 0 of 3,000 | |

Withholding a possible token prefix from the replica would hide an exploit's last bytes from it. The
screener instead runs the session again once a later frame shows that it sent wrong bytes.

At 1,000 variants/s one of `drivers` waited in the screening queue until its cookie had left the
translator's 4 MiB. The replica refused the request, so it passed. The translator now reports evicted
tokens, the login runs again, and the log keeps a login while a session that uses it is open. In one run
each on a loaded machine, 14,000 variants then restarted `drivers` in no phase of
`benchmarks.protected_load`, and `docks` in its coverage phase only, for an unknown reason. Both still
failed benign sessions in that phase: 4 of 1,281 and 113 of 716.

## Which connections

The guard indexes token-like words of replies by client address, so a stolen cookie never brings in another
address's login. If no single session explains a crash, the detector joins the likeliest ones to preceding
sessions from that address. The minimiser then drops each connection that the proof does not need.

A reference to a login message or listener that the host lacked first made the check inconclusive, which
spares a forger. It is now replayed and refuted, and those settings are part of the build's identity, so an
honest sender with other settings is not penalised.

## TLS

The guard does not resume sessions towards the service. That would save a signature for each connection,
but some services identify a client by its TLS session. The agent generates the replicas' key once, as P-256,
so that no worker's start waits for key generation.

## Cost

`binding_benchmark`, one run on a loaded machine before fb6f30e: 6.4 us to compare two replies with two
tokens, 1.9 us to translate a short request, 5.8 ms for 1 MB, and 1.5 us to index a reply.

`python3 -m benchmarks.guard` without filters, before and with 272e429. Real processes on an idle 32-core
AMD EPYC machine; requests/s, median and range of three alternating runs:

| Workload | Before | With the reply log |
|---|---|---|
| Short echoes, 64 connections | 47,590 (27,248 to 54,884) | 45,479 (44,237 to 48,160) |
| One echo per connection | 6,708 (6,385 to 8,951) | 8,767 (6,691 to 8,880) |
| Replies of 1 MiB | 2,591 (2,556 to 2,674) | 2,673 (2,511 to 2,796) |
| UDP echoes, 64 flows | 59,892 (51,159 to 64,955) | 66,177 (53,938 to 66,340) |

Any difference is within the noise.

## Interim replies

Under load Samba puts a "pending" message before some replies, live or in the replica. Comparing those by offset failed
`service test` in 6 of 24 runs, 12 at a time. Binary replies are now aligned at their final message.

## Failed fixes up to 0.5.0

Each rule that told a length field from a handle broke another protocol.

| Attempt | Result |
|---|---|
| Compare HTTP/2 replies by offset | HPACK sends a new date as a literal, so frame headers became tokens, and ten clients timed out. Aligning around the inserted part held in 12 of 12 runs, but lost a handle before a list. |
| A byte before a NUL is no length field | DATA frames have the type 0, so 3 of 8 runs stalled. With frames parsed, none of 24 did. With a `Date` header 2 of 11 still did, and none of 20 once shifted headers were ignored. |
| Bind a big-endian value that differs by as much as the replies' lengths (7a7e4ae2) | It bound a length prefix, and a variant passed in 4 of 4 runs. Undone. |
| Bind neither a leading decimal length nor the final delimiter (0bd05f58) | On a Redis pool a variant passed in 4 of 12 runs instead of 3 of 3, but an exploit behind a binary token gave no alert. Undone. |
| Ignore header fields that start with zeros, if only one Samba reply has an interim message | The test had failed in 4 of 4 runs. It still failed twice under load, and not in 40 runs alone, probably with an unrecognised interim message. |
| Zeros replace no handle in replies of different lengths (88ed9e58) | An exploit behind a checksum of 0 gave no alert. The rule now covers only handles that an earlier reply has bound. |
| Compare tokens after decoding | A token that starts with `\/` lost its backslash, and overwriting a bound value made Basic credentials undecodable. |
| Index the tokens of a session's first 16 replies | A variant passed behind a later login. A larger log only moves that limit, and binding a dropped token to another login would block without proof. |
| Replay the history for any evicted value | A Redis scan of 20,000 keys took over 30 s instead of 0.3 s. It takes about 1 s since current translations are exempt. |

## A port's several sockets

Replays first reached only a port's first socket. Sessions and alerts now have a `socket_index`, because addresses differ between hosts.

| Attempt | Result |
|---|---|
| One index for both address families | A replica or a peer that lacked one socket chose the wrong one, so variants passed and true alerts were refuted. With separate ranges, a first IPv6 socket on one host still did that; a check now tries the neighbouring index. |
| Replay an IPv6 session on its own socket | Over IPv4, Redis refused the peer `::ffff:127.0.0.1`. A prototype over `::1` gave a filter that the repeated exploit passed, and did not cover screening or UDP. Undone. |
| Do not freeze a replica for 1 s while it sleeps, so that a late socket opens | It failed for `poll`. Undone. |
| Wait until it has the live service's number of sockets | `service test` took 2.1 to 2.3 s instead of 0.1 s. Undone; [the virtual clock](virtual-clock.md) solved it. |
| Input filters block on every socket | They blocked harmless input. When one clean screening run could overrule them (9c435568), the known exploit passed behind a timer. The verifier must now agree. |
| Report a bypass only if the session's own socket reaches the bug (cbcfb2a3) | Only the first socket could be traced, so 40 of 40 true bypasses went unreported. Undone until [the tracer could replay there](allocators.md). Meanwhile 2,000 benign records gave a false report. |
