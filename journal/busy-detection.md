# Finding the trigger on a busy host

## Problem

A crash of Redis at peak load sometimes gave no alert, and neither did an injection into `labels`. The missed alert
did not recur in `python3 -m benchmarks.detection_coverage --long-lived`, but alerts took up to 5.7 s. The first three
faults below come from reading the code. Figures are from real processes on a shared, loaded 32-core machine.

| Fault | Change |
|---|---|
| The search ended after 128 sessions. | It continues through the log for 3 s (0c12dd5). |
| An event could be given a copy of the log that was requested before it. | A search takes its events when it asks for the copy. |
| An event that waited for another search read the log after its session had left. | The most likely 128 are retained at once. |
| Benign sessions with the trigger's text came first, and long-lived ones were replayed whole. | Three orders alternate, and long replays are postponed. |
| An event waited for a routine search's job, which passed through three budgets. | That job is detached (b35e7cf, d35f68b). |

The new order alone did not help `labels` (4.4 to 6.0 s in three trials). Detaching the job gave 145 to 410 ms in nine.

## Results

At d35f68b, 83 builds got three triggers each at peak load. Three triggers ran a marker without a crash, which needs
shadow replay. The other 246 gave an alert, and the receiver's filter took at most 1.6 s. In one of them the origin had not
yet confirmed its filter when it was queried.

At ac27052, with long-lived connections and load averages of 14 to 286, `redis`, `invoices` and `labels` each passed 25 of 25
trials, in at most 0.4, 0.9 and 2.3 s.
