# What tracing still adds

## Problem

Native proofs, execution filters and screening have replaced Vigilante's symbolic tracing on the path to the first filter. The tracer, the derivation of input filters and their
models are still 7,800 lines, and need libVEX. The question was whether any of that can go.

## Method

At f893a02c, `Tracer::trace_session` was made to report every binary as untraceable. The unit tests of the verifier, the detector and the workers then ran, and all system tests, on a
machine with a load average of 100 to 400. Fifteen failures with no obvious link to tracing were repeated. Ten of those then passed, and are not counted.

## Result

21 of 211 unit tests and 33 of 2,036 system tests fail without the tracer.

| Without it | Shown by |
|---|---|
| A hijack with a valid target gives no alert, because nothing crashes. That is how a working worm behaves. | Shadow replay, with and without load; on a later socket; in a long session; three toys' variants |
| A cut-off host with the `screen` policy lets an unknown exploit reach the service. | `test_cut_off_host_with_screen_policy_stops_an_unknown_exploit` |
| An exploit is not proved if it controls one byte of a target or of code, passes a checksum, or has a masked program name. | Four cases of `Decoding` |
| A program that a client names before a fixed suffix is `unverifiable`. | Four cases of `test_helper_proofs.py` |
| The toys `labels` and `telemetry` do not reach a covered filter in their tests. | `test_execution_filters.py`, `test_busy_detection.py` |
| A hijack in code without call frame information has no stable identity. | `BugIdentity` |

The other failures only wait for a trace, or assert `traceable`. Among them are the ten of `test_unchecked_bugs.py`, whose set-up waits for the traced input filter.

## Decision

The tracer stays, because it finds proofs that nothing else does.

No test shows a variant that only a traced input filter stops: screening blocks what an exact filter misses. Its gain is that a variant of the same shape costs a comparison in the guard
instead of a run in a replica, and floods of variants are the load that screening handles worst. The derivation is 420 of the 7,800 lines, and stored filters of earlier releases need
the evaluator anyway. So it stays too. That gain was not measured again.

## Wrong guess

The review of 0.5.0 proposed to keep only control-flow tracing, and to delete the symbolic part. The third and fourth rows need that part: it names the input bytes that reach a target.
