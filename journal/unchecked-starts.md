# Holding input from a new start on

**Problem.** A restart can bring a build that a known alert exploits. The observer needs about a second to record it, and a UDP worm needs a millisecond. A host without alerts must add no wait.

**Design.** The kernel writes the time of each start into `service_starts`. The observer reads it before a scan, and reports it with the build. The agent passes it to the guard after the lease has closed for a new
build. The kernel holds data while its own time is later. Without alerts the guard publishes the greatest time, so the fast path makes no look-up. All four reproductions held in their first run with it.

| Option | Result |
|---|---|
| The guard closes the gate when the build flag is clear | Not built: the observer clears it asynchronously, and a paused one never does. |
| The guard uses its own clock for the checked time | Not built: a report that is in flight would cover a later start. |
| Hold from every end of the server | Not built: draining workers, and SSH sessions under `KillMode=process`, would get no input. |
| Hold from the first `execve` after that end, except below a process that began during the server's life | Built first. A tester passed it with an `ExecReload=` that restarts the daemon. By reading, a socket unit also queued input before the `execve`. |
| The same, except below an *orphan* of that age; and from the end itself if the server has no child and one thread | Chosen. Without the last condition a tester's threaded server had its workers held in 3 of 60 stops. `parent_exec_id` tells an orphan from a child of systemd. |
| Hold SYNs too | Not built at first: a stopped service must refuse connections. That [lost data](bug-unchecked-start-accepts-connections.md), so they wait if there is a listener. |

**Not covered.** New code in a server that keeps running, or in a successor that it forks; a template's instances; input that is already in a socket which outlives the server.
