# Outbreaks on real machines, before and after the work on limits

## The question

One 32-core machine has no WAN, and its few sites share one kernel. It cannot show which share of the tail is one slow machine, nor whether that machine closes connected hosts.
The fixes since [the last tables](where-the-time-goes.md) were never timed. So: **where does the time go now among 10,000 agents on 60 machines, do connected hosts stay open,
and what do the changes to the checks and the lease gain there?** 60 eight-core machines are the fewest that give each of 60 sites its own. If that passes, 40,000 agents are measured once.

No run of 10,000 passed. The full size is measured once all the same, because its last table predates all of these fixes: **do the changes to the lease keep connected hosts open among 40,000, where 349 to 1,268 closed before?**
