# Fleet queries through collectors

## Problem

One host asked every other. 50,000 reports of 500 bytes are 29 MB, or 4 minutes at the ceiling of the querier's site, and the console repeats that.

## Options

| Option | Result |
|---|---|
| Collectors add up counts | A hostile one invents a site, and the consensus on filters needs each host's report |
| Three collectors and a majority | Wrong for 22% of the sites at 30% hostile |
| A signature for each host | 3.2 MB for each query |
| The XOR of all MACs of a site | 16 bytes, but one liar spoils it, and nearly every site has one |
| A 3-byte MAC for each host, and each distinct report once | Chosen |

Reports differed in microsecond times after an outbreak, so a summary rounds them.

## Results

Simulation (`SummaryQuery` with `TOCSIN_HOST_COUNT=50000 TOCSIN_SITE_COUNT=600`), 80 ms, 5% loss, one seed. The querier is in a site of 3 hosts, and 500 summaries are distinct.

| Query | Time | Received by the site, with its lease |
|---|---|---|
| First | 13.4 s | 872 kB |
| Repeated | 8.3 s | 512 kB |
| After every summary has changed | 13.5 s | 888 kB |

The pace of 0.5 Mbit/s sets these times. The simulator does not charge the first query's key derivations, about 7.5 s of one core. Absent hosts
still cost four direct requests each, because a collector's word that a host is down is worthless.
