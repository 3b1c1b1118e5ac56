# A committee election exceeds the WAN ceiling (open)

Found by a developer in a simulator trace at 13b91f18. It breaks the ceiling of 1 Mbit/s. All figures are simulated, with 2,500 hosts.

## Symptom

With 80 witnesses down, the largest site peaks at 1.01 to 1.55 Mbit/s on each of the seeds 30000 to 30005. Seed 30001 reaches 1.22 in
a sliding second.

## Causes

1. `announce_epoch` limits a cell to 4 announcements per second, but every relay and witness sends its first one in the tick after it
   adopts the epoch. Each receiver without the epoch fetches a proof of 4.4 kB. The site received 15 copies on seed 30001.
2. Among 41 sites, the large site also receives up to 1.58 Mbit/s without fetching any proof, while the other sites request statements
   from its new witnesses. Why their budget allows that is unknown, and no fix was tried.

## Attempt

A host that adopted an epoch notified 4 hosts of its cell at once. Only about K relays and K witnesses of a cell announced in the next
tick, and the others at a random phase. Cells give the peak in Mbit/s, and the seconds from the closure until all hosts served.
Thin links have 2 Mbit/s, a 280 ms round trip and 15% loss.

| Variant | 7 sites, 6 seeds | 7 sites, thin, 6 seeds | 41 sites, thin, 3 seeds |
|---|---|---|---|
| Unchanged | 1.55; 12.0 to 12.5 | 1.32; 13.25 to 14.75 | 1.85; 13.25 |
| K = 4 | 0.99; 11.75 to 12.25 | Not run | Not run |
| K = 2 | 0.94; 12.0 to 12.5 | 0.90; 13.0 to 15.25 (3 seeds) | 1.48; 15.0 to 15.5 |
| K = half the cell count | 0.96; 11.75 to 12.25 | 1.09; 13.5 to 18.75 | 1.72; 13.0 to 13.5 |

It was reverted: on thin links it delays the last sites and still exceeds the ceiling. Not tried: keep the announcements, which
are small, and let a cell coordinate its requests for the proof.

## Tests

`first_election_stays_below_the_ceiling` and `election_among_many_sites_stays_below_the_ceiling`, in
`tests/sim/lease_requirements_test.cpp`, are expected failures.
