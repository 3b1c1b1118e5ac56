# Windows: the shared features, and a self-test that a user can send back

Nothing here ran on Windows. Times are of real processes under Wine 8.0, on 4 cores of an overloaded machine.

## What worked, and what did not

Each feature of 0.6.0 compiled for Windows, and none had a test there. A Linux test could not even run `tocsin.exe` on a Wine machine, so `wine-host` now does that for it.

| Feature | First result |
|---|---|
| Lease, screening policy, policy, `fleet test`, console, `join --no-start`, relaying effect alerts | Worked |
| Verdicts | By reading, a replay that lacked a data file or a back end counted as a refutation, and an overflow that needs an absent file blocked input. A request that slept for over 1 s was refuted in a test. |
| `join` | By reading, it failed on every installed host: `net start` fails for a service that the installer has started. `--directory` was refused. |

## The audit

| Option | Result |
|---|---|
| Audit the first run of a check, as on Linux | Not built. Each file lookup is a debug event, whose CPU time counts against that run's small budget. |
| Observe the start of every replica | Not built. Each replica is used once, so every run would pay for it. |
| **One more replay, and one observed start for each worker** | Chosen. The primary worker already discarded its first replica. |

The last host of a drill with 12 hosts and `--windows 2 --windows-origin` had its filter after 147, 159 and 140 ms, and before the change after 123, 134 and 192 ms, in alternating runs.

A breakpoint sees a lookup before its result, so the observer examines the replica's copy itself. Every absolute path outside the Windows directory counts as lacking if the host has it, although a replica can read Program Files.

## The self-test

It used to run as its caller, so NetworkService, LocalService and session 0 were never reached. It now runs as a temporary service, which is marked for deletion as soon as it starts.

- Wrong guess: that `get_final_path` resolves a directory. It returned an empty path, the worker looked for the key elsewhere, and the report said that Wine protects keys. A denial now counts only with `ERROR_ACCESS_DENIED`.
- A check that needs a confined replica also runs unconfined. That control shows that the check can fail, and is the only part that Wine runs.
- Killed workers leave their AppContainer profiles, which only their user can delete. Listing them would include those of the installed agent, so the names are derived from the test's directories.
- A real Control Flow Guard failure needs a load configuration that MinGW's linker cannot write.

## Older limits

| Limit | Result |
|---|---|
| Urgent data was dropped | Forwarded. `SIOCATMARK` gives no position on Windows, and `SO_OOBINLINE` would turn the byte into ordinary data. The guard reads it once `FIONREAD` is 0, so it is never early. |
| `ConnectEx` reached no stub | Fixed. The worker asks Winsock for the function, and finds it at the same offset in the replica. Wrong guess: that the library has the same path in both; under Wine only its name is the same. |
| Keepalive | Stays. The guard can neither read another process's socket options nor stop answering probes. Its own 300 s are shorter than Windows's default of two hours. |
| Rebinding | Stays. Microsoft's page suggests that a successor without `SO_EXCLUSIVEADDRUSE` can bind, and that only the same account could then take its traffic. Wine can show neither, and a mistake would bypass the guard. The self-test reports both binds. |
| `MAX_PATH` | Stays; see [the broker's entry](windows-broker-and-sleeps.md). It fails with the path in status. |
| Over 48 MiB of changed files | Stays. Several messages would only reach the channel's queue limit of 128 MiB, and copies on disk would block the agent's event loop. It fails with the remedy in status. |
| Event streams on pooled threads | Stays. Each way to admit input during the wait has let a variant pass ([same entry](windows-broker-and-sleeps.md)). |
| A thread that starts to poll late | Stays. Its timeout is visible only at a breakpoint, which would stop the replica at every wait of every replay. |
| A thread that polls at over 250 ms | Proved up to 2 s. Waiting in every replay would slow each alert of a service with a one-second timer, so the shared search behind timers repeats only a check or a crash that has no proof. Screening does not wait. |
