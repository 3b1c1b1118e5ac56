# What belongs to a build

## Problem

Model testers found four faults with one cause: whatever the service mapped or named became its build.

- A library that a client uploaded and the service loaded gave a new build, closed the gate, and ran in later replicas.
- A library that the start extracted under a random name gave a new build at each start.
- A data file in the command entered the build with its records, and a crash then changed the build.
- Files that the service added to its own package directory showed in replicas.

## Options

| Evidence that a file is installed | Result |
|---|---|
| The service cannot write it | Exact for packaged services. A root service, or one in a developer's tree, could then have no plug-in at all. |
| The package database lists it | Excludes everything in `/opt`, virtual environments and containers |
| Who wrote it | Exact, and not available. The kernel path has no stable tracepoint for writes, fentry and LSM programs are ruled out, and `sys_exit` would slow every syscall of the machine. Nothing is known about the time before an adoption. |
| It is older than the service's start | A client uploads, crashes the service, and the file is older |
| It is older than the latest start or `SIGHUP` that no crash caused, or only root can have written it | **Chosen:** `is_installed_file` |

The age is the birth time together with the modification time, because `utimes` can set the second but not the first.
The change time alone would reject a library that an upgrade has unlinked.

File times come from the coarse clock, so a file that is written within a tick of the start is ambiguous. The supervisor
waits for the next tick before an operator's start, 4 ms at most here. The observer knows a process's start only to 10 ms,
so it also compares the newest libraries with those that its own replica extracts.

A clock that had been set back made recent files look newer than the start, so the build changed with the clock, and the promise check saw
filters derived again. A file whose birth time is in the future now counts as installed. One that the restored clock passes during a start is still ambiguous.

## Extracted libraries

Two earlier attempts were undone. Leaving the name out of the build ID kept the build, but the restarted service had no
working check, because checks name their module. Naming each library that the start had written by a hash passed the
tests, but a service that extracts only a missing library then had another build after its first crash.

The second attempt works with the new rule: after a crash such a library is not installed, so it adds nothing, and the
entry of the first start stays. An operator's restart changes that service's build once.

## A renamed update

A filter of another service name and another build held no input while no replica worked, because the two services
may merely have had the same port. A service that was renamed and updated at once then served a known exploit. Holding
all such input had closed unrelated programs for good. Comparing commands needs new saved state, and fails for
`labeld-1.1`. The filter now counts as related if the build has the modules that the bug names.

## What remains

**A data file that exists at an operator's start.** Take two services with the argument `x.yaml`, the same owner and
mode, and the same syscalls up to their first request. One routes by that file, and the other keeps records in it. Replicas
of the first need the content to prove any bug (P2), and replicas of the second must not have it (P7). No observer can
tell them apart, so no rule satisfies both. A private mode, an open for update, or `replica.files` decides; without
them P2 wins. An attempt that hid the file lost the routes.

**Large packages that the service owns.** An overlay cannot freeze its lower directory, so a snapshot is a copy. The
limits rose from 256 entries and 1 MiB to 2,048 and 8 MiB, and libraries no longer prevent a copy. Each sandbox has its
own copy, which rules out much more. A larger package is still shared, without the files that were not installed when it
was recorded. Giving replicas only the files that the start read would close the leak, but lose every module that a session
imports. One snapshot on disk for all sandboxes would remove the limit; it was not built.
