# Training the filters into a wrong pass

## Problem

The filters learn from any harmless session, so an attacker chooses what they learn. docs/filters.md
listed several gaps in theory. Tests (`tests/derivation/hostile_training_test.cpp`) showed that four of
them let an exploit through at 88e163d: a toggle, a counter, a hashed key, and half a length field at the
end of an answered frame.

## Options for hidden session state

| Option | Assessment |
|---|---|
| Learn no request that has an omitted condition | Not built: every hash-table lookup has one, so Redis would stay screened. It misses toggles. |
| Require the exact history for every request | Not built: long connections would never converge. |
| Record branches on concrete state in the tracer | Not built: the guard cannot evaluate them. |
| **Require the exact history only for look-alikes of a stateful alert** | Chosen. It costs nothing if the alert is one request, and covers only the state that the alert uses. |

The first version screened 64% of `sorter`, whose bug has no sink, so that all its benign lookups were
look-alikes. Requests with dependencies are now exempt if the exploit has no sink. SHA-256 for the history
linked libcrypto into the guard; a polynomial hash with a random key replaced it.

An end that only a reply shows is now *assumed*: the frame passes, but the next one needs a trace.

## The search

`hostile-training-benchmark` learns 40 mutants of each variant. Four rounds on nine toys (40 to 150
variants each, real replicas) found these bypasses:

| Toy | Harmless session | Fix |
|---|---|---|
| `spooler` | A shell assignment, whose `=` counted as an ordinary character | The probe inserts a slash |
| `sorter` | The rest of an ignored payload, learned as a request of arbitrary bytes | Learning stops at a doubtful end |
| `dispatch` | The alert aborted at `strcat(buffer, ";")`, which writes no input, so no request had a sink | The sink is the neighbouring call |
| `dispatch` | A copy sum's history, shared with a template of fewer sources: (generation 1, index 2) and source kinds (1, 2) hashed to one key (seed 3, 100 variants: 1 of 3,364 exploits) | The key includes the length of each list |
| `dispatch` | A kind of source that a full table ignored, in a template without a copy sum (found by reading the code) | Such a history passes only in a traced context |

The key collision was found by learning stored safe paths again: 1 of 5,128 exploits passed (seed 3, 150
variants), and none with that fix alone. With both fixes, the share screened of benign requests 50,001 to
100,000 rose from 0.08% to 0.35% on `freight-manifest`, and did not change on `dispatch`, `sorter` and
`tracking` (`filter_coverage --stream --variants 100`, real processes, one run each).
The other eight toys had no bypass among 23,861 exploits in the fourth round.

## Convergence

Share of requests screened, with real replicas and no guard:

| Toy | Requests | Before | After |
|---|---|---|---|
| `dispatch` | 751 to 1,500 | 18.5% | 8.4% |
| `dispatch` | 3,001 to 6,000 | 11.0% | 3.1% |
| `customs` | 751 to 1,500 | 26.7% | 22.0% |

Two changes were measured together, and with the stricter rules above. `CopySum` gives one bound for any
sequence of joined requests, and only `dispatch` has those. Requests that write to a sink now share their
histories by keyword, which is what helps `customs`.

A mistake: finer template priorities overflowed the 64-bit sort key, which reversed the order that lets a
vulnerable write veto a rejected request. No test noticed; `freight` screening 0.40% instead of 0.06% did.
