# The console

## Problem

An operator of 50,000 hosts had a table of 600 rows in a terminal, and a static report. Neither named the packages to patch, and each needed a new query.

## Where the summary is computed

| Option | Result |
|---|---|
| The agent builds one JSON reply | It builds 50,000 objects on the thread that renews the lease, every few seconds. |
| Batches of 2,000 hosts, as `report --fleet` did | 25 queries in sequence, each of which waits for its own silent hosts. |
| The browser gets every report | It would parse tens of megabytes of hostile input for each refresh. |
| **One query; the agent hands its answers over in pages of 1,000; the console's process summarises** | Chosen. The page gets under 200 kB for 50,000 hosts in 600 sites, and 50 hosts at a time. |

The overlay runs one query at a time, so a polling console would make `fleet status` fail with "already running". Queries now wait in a queue.

## The timeline

The first plan reused the incident report, which selects the bug that appeared last and starts at its earliest event. One host could then replace the outbreak with an invented one, or flatten the
curve with a date in 2001. The console locates each service's outbreak by the median proof time, ignores events over an hour earlier, and ranks bugs with fewer than three hosts last. The axis is logarithmic, because
a host that returns a day later would otherwise compress the first 200 ms into one pixel.

Screenshots showed two faults that no assertion had. Forty reached hosts were invisible on the axis of 50,000 protected ones, so each series has its own axis. The timeline kept every 100th event of both
series together, and so showed one reached host until 25 ms where there were twelve; each series now has its own stride.

## Libraries

The exporter used prometheus-cpp's server, whose CivetWeb is built without IPv6 in Debian. Both programs now use cpp-httplib, and CivetWeb is gone from the product. Its default is `SO_REUSEPORT`, with which a second
console would silently share the port, and it reads a request's body before it routes; the server replaces the first and answers before the second. Chart.js is Debian's build, embedded in the program.

A secret in the URL would keep local users out. It was left out, because every enrolled host may already query the same answers, and the exporter has no login either.
