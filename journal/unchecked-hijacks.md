# Screening for a hijack without an execution filter

## Problem

Code without call frame information gets no execution filter for a hijack. A replica showed only the variants that
crash, so the verifier got all input. At 170 sessions a second of 6 requests, nearly every session timed out.

## Options

| Option | Result |
|---|---|
| A live filter on the transfer | Built and removed: a function whose address is taken could gain control |
| Only crashes decide | Passes a hijack to valid code |
| A fresh run reports the control-flow edges at the bug's location; the verifier gets input with a new edge | Chosen |

It applies to up to 16 such bugs, in ranges of up to 256 KiB, outside Go programs. With a new replica for each run, 1,990
of 2,040 requests still timed out. With a restored one, none of 850 did: the median was 18 ms, and the verifier ran three jobs.

The gap: a variant passes if it takes only edges that the verifier has cleared in other input.

## Long sleeps

A request that starts an hourly job also went to the verifier each time. A fresh run now advances the replica's clocks
past the sleep. Its failure proves nothing, so only input that fails or runs a new program reaches the verifier.

## An earlier attempt

6855ba0e passed input that missed breakpoints on the proven function in two long-lived replicas. Both load scenarios held, but a variant gained control if it was sent twice, used a second caller, or ran 20 ms after
its reply. A miss proves nothing. The commit was undone, which left the verifier's limit of about 600 requests/s on four cores.
