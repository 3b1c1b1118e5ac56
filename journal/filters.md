# Filters that stop a bug

## Problem

One alert must stop every variant, with under 1% of benign traffic screened. Variants change lengths,
field order, encodings and segmentation, so nothing derived from the alert alone covers them. The filter
therefore screens by default, and the question is which input may skip screening.

## Options

| Option | Result |
|---|---|
| Screen everything | No variant passes. A request costs a traced replay: about 11 ms on `freight-manifest`, against 0.3 ms on `freight` with templates. |
| Exact path conditions of earlier benign requests | Sound. Of requests 2,001 to 3,000, ignoring session state, it screened 41% (`freight`), 21% (`tracking`) and 0% (`telemetry`, which has 16 lengths). |
| Automaton over bytes, with code locations as states | Not built. It cannot end a length-prefixed field, and a rejected request's path can be joined to an accepted one's. |
| Emulating the service's parser in the guard | Not built. At 6,200 instructions for a Redis `SET` it would cost several times the proxy itself. |
| **Request templates** | Of requests 1,001 to 3,000, with session state: 3.0%, 2.3% and 0%. Not sound; `docs/filters.md` lists the cases. |

The screened shares in this table come from real replicas without a guard.

## Results

Real processes: `benchmarks.filter_coverage --stream`, commit `79e1e77`, two agents, one run per toy, all
toys at once on a shared machine at load averages of 60 to 120. The alert came from the longest trigger.
The templates were tuned on all these toys; `independent-toys.md` has the only first-try figures.

| Toy | Variants blocked | Benign failed, of 100,000 | Screened, first half | Screened, second half | Mean request, second half |
|---|---|---|---|---|---|
| `freight` | 10,000 of 10,000 | 0 | 0.36% | 0.05% | 0.32 ms |
| `freight-hardened` | 10,000 of 10,000 | 0 | 0.34% | 0.05% | 0.40 ms |
| `tracking` | 10,000 of 10,000 | 0 | 0.26% | 0.03% | 0.45 ms |
| `tracking-hardened` | 10,000 of 10,000 | 0 | 0.26% | 0.03% | 0.45 ms |
| `telemetry` | 10,000 of 10,000 | 0 | 0.06% | 0.00% | 0.11 ms |
| `spooler` | 10,000 of 10,000 | 0 | 0.02% | 0.00% | 6.8 ms |
| `customs` | 10,000 of 10,000 | 0 | 4.48% | 0.62% | 0.93 ms |
| `gatehouse` | 10,000 of 10,000 | 0 | 1.26% | 0.82% | 1.8 ms |
| `sorter` | 10,000 of 10,000 | 0 | 0.23% | 0.06% | 0.33 ms |

Two runs reached their 22-minute timeout, so only their agents' counters are known:

- **`freight-manifest`: one of the first 1,000 variants reached the bug.** The agent then screened
  everything. The last row of the next table is a bypass that was reproduced offline and fixed. The full run
  was not repeated.
- **`dispatch` misses the 1% target**: 8.7% of all forwarded frames were screened, those of variants
  included, and offline 10.8% of benign requests 1,001 to 10,000. It blocked 6,110 variants without a crash.
  Its `COMMIT` has one template for each sequence of earlier kinds of request.

Other figures, under the same load:

- Deriving a filter takes 42 to 555 us on eight toys (best of 50).
- `filter_benchmark`: 1, 100 and 10,000 specific filters cost 198, 234 and 553 ns per frame. The 10,000
  use 5.7 MiB and load in 72 ms. Matching trained templates costs 0.8 to 1.9 us per request.
- Redis with the toy module, `redis-benchmark -t set,get -r 100000 -P 16`: 8 screenings, then none in
  2,000,000 requests. The default suite took 568 screenings in 100,000 requests.
- One persistent connection converges slowly, because each screening replays its history in 0.2 to 6 s:
  77 screenings in 30,000 requests on `tracking`, and 309 in 13,465 on `freight`.

## What failed

Ordinary variants found few of these faults. Most came from a scratch loop that mutated variants, learned
the harmless mutants, and asked whether a real variant then passed. Nearly every new toy exposed another
one, so more should be expected, and that loop belongs in the benchmarks.

| A harmless request that admitted an exploit | Fix |
|---|---|
| A truncated frame | The outcome of each comparison on a number is predicted and checked |
| An odd hexadecimal length | Residues and bits are part of a range |
| An invalid digit: the exploit parsed as its prefix | A prefix needs a feasible completion |
| An unknown header name, compared only with other header names | Such comparisons pin their bytes |
| An escaped keyword | A tested escape sequence cannot start a loop |
| An unknown verb whose prefix runs at the end of file | Prefixes pass only if the service discards them at a close |
| A rejected lookup after a faulty compilation | Numbers of earlier requests are dependencies |
| A long plate with a short country | An overflow into a program path is a sink |
| A frame that ends with half of the next length field | A prefix passes only after a literal |

Convergence suffered most from library internals: `strstr`'s skip table, word-at-a-time `strcpy`,
`strchr`'s conditional move, the allocator's key test and unrolled loops each split one field into
elements that depend on alignment. Code labels were therefore dropped from templates. With the other changes
of that step, `gatehouse` went from 88% to 42% screened in its first 1,000 requests.
