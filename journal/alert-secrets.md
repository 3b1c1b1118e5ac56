# Secrets in alerts

## Problem

An alert reaches every host, and 30% of them may be hostile. Version 0.5.0 overwrote words for 10 ms, and not at all if dropping messages had used that time, as it
always did on Node and the JVM. It hid a password only in an earlier connection, only from 8 bytes on, and only if a private file held it. The exploit session's own
login always travelled.

## Rule

Minimisation finishes for values, whatever the time. Each value that remains is a constant of the build, a value of the configuration, or unexplained. The second
becomes a placeholder, and the third is reported. `verifier/redaction.h` has the rule, and `binding/request_values.h` the syntax.

## Options

| Option | Result |
|---|---|
| Overwrite the password | The login fails, so nothing is proven. |
| Omit connections that may be another client's | Loses the alert of a worm that sends the same bytes on two connections. |
| An index among the host's words (before 0.5.0) | Failed on hosts with other words. |
| A tag inside the message, with length, salt and hash (0.5.0) | Needs 8 bytes and the same password on each host. In the exploit's own connection, a worm could send the tag to make receivers change its bytes. A forger chooses the salt, so verdicts would leak the hash bit by bit. Stored alerts with tags still open. |
| A binding to the configuration, found by the word before the value (chosen) | Any length, other passwords on other hosts, and the length corrections and encodings of bindings for free. |
| A new alert version for that binding | An old host cannot parse it, and a restarted one then stayed closed. An offset that no login has keeps version 2, which old hosts refute. |
| Skip the comparison in the replica | Not built. The alert would name a branch for receivers to act on, and the proof would not show that clients reach the bug. |
| Do not flood a withheld alert | Needs a new state in the store, the log and catch-up. A placeholder that nobody can fill needs none, and tells the other hosts that they are exposed. |

## What no design can do

- **A hashed password.** The replica is the unmodified service with its own files. An input that it accepts is a preimage of the stored hash, so an alert that other hosts can
  verify either holds one or lets them compute one. Only a second account (`replica.login`) avoids that.
- **Two clients behind one address.** An administrator's login followed by an attacker's request, and one attacker who sends both, are the same packets. Any rule treats them alike.
  P2 decides for publishing, and the warning and `publish_credentials = "never"` are the remedies.

A forged placeholder makes a replica send a value of its configuration to itself. The name of a missing file could carry that value to a fleet query, so such names are withheld.
Whether a forged alert is verified can still depend on that value, but only for a forger who has an unfiltered bug of that host.

## Withholding by default

Since 0.7.0 the default, `"auto"`, withholds a hashed password, which reverses the decision above. Changing only the default was wrong: the rule for credentials had been tuned for a warning, where a false match is harmless. As a rule for overwriting,
each false match made a true alert unverifiable everywhere. A survey of all 103 toy builds and the daemon tests showed these, each of which now has its rule:

| Overwritten | Where | Rule |
|---|---|---|
| A password that is compiled in | `drivers`, `invoices`, `lockers`, `payroll`, `portal` | It is a constant, also as the operands of instructions, unless the configuration has a hash |
| A PEM key taken for that hash | The TLS toys | PEM text is no hash |
| Text inside compressed data | `invoices`, `portal` | Nothing after a compression header |
| The name of a data file, or of the attacker's own upload | `demurrage`, `documents` | Names of files, and parts of an effect's subject |
| A command with a digit, such as `LABEL0` | A tester's toy; inferred from its alert being unverifiable | It is a keyword |
| A user's name, and a keyword behind a length byte | PostgreSQL | Names stay, and so do unlabelled words of a binary exploit |

At first these rules applied to `"never"` itself, and a tester showed two passwords that 0.6.0 had withheld under it. So they have their own value. The same tester's exploit behind a date became unverifiable, as did one behind a size or a path, and `sorter`'s random arrays passed for UTF-16 text. So an unlabelled value now needs evidence of a login: a login command, or an earlier message and a hash or seed data.
Publishing any value of which a variant also proves the bug was rejected: a hash of only a prefix, or of one part of the value, would then leak the password.

Giving replicas the hash of a throwaway password was designed, and not built. The origin needs the real hash to replay the real login, so a receiver needs a second kind of replica with rewritten files, for each length of password.
Workers can neither change their files nor use OpenSSL, so the agent would need a second pool whose proofs install filters. It would cover only known hash formats in text files. It remains the next thing to try.

## Cost

Time from the trigger to the alert on one host, real processes, one run each on a loaded machine:

| Toy | 0.5.0, ms | Now, ms |
|---|---|---|
| `freight`, `docks`, `berths` | 5 to 7 | 4 to 8 |
| `bookings` | 24 | 35 |
| `redis` | 16 | 38 to 45 |
| `barcodes-jvm` | 129 | 139 |
| `barcodes-node` | 61 | 297 to 322 |
| `portal`; `payroll` | 128; 220 | 398; 487 |

The large increases are in services whose replicas are slow to replace, and for which 0.5.0 never overwrote anything. They were not profiled. Parallel trials are the next thing to try.

## Wrong guesses

- "A needed value that is in neither code nor configuration is a credential" warned for 8 toy families without a login: filler beside a length byte, `HTTA/1.1` after minimisation,
  and short runs of text in compressed data. With rules for those, `bookings-route` (half of a target address, in decimal) and `demurrage` (a name from its data) still warn.
- Requiring 6 bytes wherever a control byte was near hid the 4-digit PIN of `lockers`. Only the two delimiters count now.
- Searching the configuration only around a request's values missed passwords that consist of delimiters and short parts, and those with an escaped quote. A model tester found both.
  Likely passwords are now searched in the whole input.

## Data inside a needed field

The field that chooses an effect is needed, so the search left it whole: a percent-encoded formula, a base64 stream, an uploaded library. A second pass now divides it, and proves each accepted trial.

| Field | Choice |
|---|---|
| Formula | Words between punctuation, escaped or not, except constants of the code |
| Java stream | Only its strings. Words would have included each class and field name, at one JVM replay for each rejection. Numbers and block data stay. |
| Library | Overwriting the bytes after its last segment would have left its own data. It is replaced by a library whose constructor returns, so the alert holds no client's code either. |

In the services of [the coverage trial](coverage-trial.md), all three alerts lost their planted value. The second host had its filter after 0.9 s instead of 0.7 for the formula, 2.5 instead of 1.5 for the library, and 12.9 instead of 7.5 for
the JVM. These are single runs of real processes on three shared cores, at a load average of about 125 instead of 50, so they are no comparison. The pass costs at least two replays if it finds a value.
Base64 that is itself percent-encoded, and the fields of the four older types, get no second pass.

## Core dumps

A `core_pattern` pipe gets a replica's memory unless `RLIMIT_CORE` is exactly 1. Under a hard limit of 0, version 0.5.0 replaced a signal without a handler by SIGKILL, but a second thread could remove
the handler between the check and the delivery. A replica that is not dumpable hides its `/proc` entries from the tracer. So that combination now starts no replica, and the packaged unit never has it.
Linux 6.16's socket patterns (`@`) were not examined.

## Failed fixes up to 0.5.0

| Attempt | Result |
|---|---|
| Keep whatever may be the exploit, and replace only the best match of a login | Passwords that were pipelined, long, punctuated or mistyped first were flooded despite `replica.login`. |
| Replace each credential, or overwrite all its letters | An overflow by a password that must start with `token` gave no alert. |
| Keep the needed letters if they are under half of the value | A long Basic user name made a valid password less than half. The limit became five letters, and that exploit gave no alert. |
| A reference by an 8-bit hash, without a salt | 20 of 100 passwords of one length resolved to another word, and stayed in the alert. |
| Every word of the environment becomes a reference | Peers without `SITE=rotterdam` refuted an exploit that needs that word. |
| A word that any public file contains stays | The C library's table of digits made the PIN `23456789` public. |
| Keep the replica's value in a binding | A replica shares the signing secret, so the live service accepted the alert's token. |
