# Independent toys: first-try results

## Problem

Toys that were at hand while the tracer was written say little about unseen services. `customs`,
`dispatch`, `gatehouse` and `sorter` were written from the requirements and the existing toys, without
reading `src/`, `docs/` or `journal/`. They were committed before their first run under Tocsin.

## Validation without Tocsin

Each passes `tests/system/test_toys.py`. Besides that, for each toy 300 of 300 variants reached the bug
and 0 of 100,000 benign requests failed.

One build flag changed at this stage. At `-O2`, GCC 12 rewrote `dispatchd`'s fortified `strcat` into a
`__stpcpy_chk` that gets the whole buffer's size at an offset, and the trigger overflowed with no abort.
The toy is built with `-fno-optimize-strlen`. So a hardened build can have an overflow for which its
own checks never fire.

## Method

Commit `d9362ef`; real processes, 3 agents for each toy on loopback, default settings with the toy's
framing, one run each. The fixed trigger went to host 0. Host 1 then received up to 1,000 variants, two
halves of benign traffic from one client (seeds 1 and -1), and up to 9,000 more variants. Variants
(seed 1) went in concurrent batches of four through `VariantSender` of `benchmarks/filter_coverage.py`.
Variants and benign traffic were each capped at 3 minutes.

The four runs shared a 32-core machine with builds and other tests, at load averages of 75 to 700. The
counts reached are therefore no measure of throughput.

## Results

| Toy | Detected; filter saved on all 3 hosts | Variants sent | Blocked | Reached the bug | Benign requests failed | Screened, first half | Screened, second half |
|---|---|---|---|---|---|---|---|
| `customs` | yes, 0.21 s | 2,744 | 1,719 | **at least 552** | 0 of 3,903 | 67.2% | **61.4%** |
| `dispatch` | yes, 0.30 s | 852 | 852 | 0 | 0 of 7,058 | 70.2% | **64.5%** |
| `gatehouse` | yes, 0.24 s | 9,668 | 9,668 | 0 | 0 of 10,351 | 17.7% | **16.4%** |
| `sorter` | yes, 0.17 s | 660 | 428 | **at least 122** | 0 of 100,004 | 0.12% | 0.006% |

"Reached the bug" counts the times that a signal ended the live service; the toys' own evidence changed
after 433 of 686 batches (`customs`) and 118 of 165 (`sorter`). The variants that are in neither column
were not traced individually; both services were often restarting. Times include polling `tocsin status`.

No toy reached 10,000 variants within the cap, and only `sorter` reached 100,000 benign requests. The
other three screened shares are far above the 1% target, but may not be steady-state figures.

## Failures

1. **`sorter`: the shortest variant passes screening.** Its table is 256 trap bytes, executed from the
   first. `filter test` reports `screen` and `refuted`: "no challenge for the given type and location
   proves the suspected code-execution". Of the first 40 variants, sent singly to a fresh cluster, the
   9 with `Variation.SHORTEST` reached the bug and the other 31 did not.
2. **`customs`: variants start to pass after a few hundred were blocked.** None of the first 260 reached
   the bug. The first guess, concurrency, was wrong: of variants 9,000 to 9,459, sent singly to a fresh
   cluster, the first 229 were stopped and 109 of the other 231 reached the bug. For those examined,
   `filter test` on the same bytes reports `screen` and `verified`. The cause is not visible from outside.
3. **`customs`, `dispatch` and `gatehouse` screen too much benign traffic**, as the table shows.

`dispatch` also ended with two filters for its one bug, at two call sites in the loop that joins the stops.

The two single-variant sequences were repeated at commit `2699717`: 9 of 40 `sorter` variants and 1 of
460 `customs` variants reached the bug.
In both `customs` sequences the first to pass was variant 9,229, which is stopped when it is sent alone.

## Fixes in the verifier

- `sorter`: the shortest variant enters its table by fall-through, and the proof expected the trap at the
  last branch target. After the fix 0 of 60 variants reached the bug, and 400 of 400 yield a verified alert.
- `gatehouse`: variants whose program name is escaped were screened correctly but could not be made into
  an alert, because the name is repeated in an argument. After the fix 200 of 200 yield one.
- `customs`: screening verified 400 of 400 variants. Variant 9,229 was never screened: a safe path passed it.

## Fixes in the filters

`filters.md` lists them, with the figures afterwards. `dispatch` still screens too much.

## After the last change to the learner

The full `freight-manifest` run was repeated: 10,000 of 10,000 variants blocked, 0 of 100,004 benign
requests failed, 0.07% screened in the second half. So was `dispatch`: 10,000 of 10,000, 0 of 100,001
and 3.28%.

A scratch service that nothing had been tuned on (`fgets`, `strtok_r`, `strcpy`; stream framing; real
processes) passed on the first try: 300 of 300 variants blocked, 0 of 3,000 benign requests failed,
166 of them screened. It is one small service, so it is weak evidence.
