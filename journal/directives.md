# Fleet directives

## Problem

Execution filters change running processes, and withdrawing one took a command on each host.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Form | One versioned document, like the roster: the signer would need the previous one, in an emergency | Independent directives, ordered by issue time |
| Expiry | A duration from first receipt: a peer can replay it for ever to a host with an empty disk. The neighbours' median clock: a hostile majority sets it. | The host's wall clock. A clock over a day behind ignores directives, which leaves protection on. |
| Retention | Dropping expired ones: hosts with different clocks never agree, and a cancellation can go before what it cancels | The newest 128, whatever the time |
| WAN repair | Requests: hostile peers exhaust a reply budget, or exceed the site's ceiling without one | Blind repetition at a fixed rate for each site |

Only the chosen design was built. In simulation (300 hosts in five uneven sites, 30% silent, 20 seeds) every honest host had a
directive within 5 s, and a site that had been cut off had it soon after the heal. That test first failed 8 of 20 seeds
because it issued the directive at the host's stale simulated time, before the partition began.

`open-gates` travels by UDP, so it does not help where blocked UDP is what closed the gates.

With real processes on a loaded machine (7785732; a drill of 48 hosts in 4 sites, 30% mixed hostile, seeds 1 to 3),
`disable-filters --all` disabled the filter on all 33 honest hosts within 1,004, 145 and 82 ms. After `enable-filters` each audit passed.

## Failed fixes up to 0.5.0

| Attempt | Result |
|---|---|
| Blind repetition alone | A returning site lacked old directives for minutes. A third of the sends are now lists of keys, with up to 5 kB/s of replies. |
| Ignore a sender for 10 s after a directive that changed nothing, unless a list excuses it as a copy | The list missed directives that the agent had just loaded. After 3 of 7 restarts, a new one came 10 s late. |
| A premature directive has no effect, but supersedes | One that was dated a year ahead blocked all others. Once it no longer superseded, a host with a corrected clock kept a cancelled directive in force. |
| Check a directive's target, except in a cancellation | `reset-mode --service frieght` succeeded. |
| A longer ID supersedes a directive for its prefix | A wrong last digit hid a directive that was still in effect. |
