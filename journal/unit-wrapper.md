# The wrapper `tocsin exec`, and its emulation of systemd

## What it was

Up to 0.5.0, `service adopt` wrote a drop-in file that replaced a unit's `ExecStart=` by `tocsin exec`. The supervisor traced the service and moved its sockets to private ports,
and the guard owned the public ones. systemd then saw the wrong main process. So Tocsin relayed signals and notifications, restarted crashes inside the unit, and copied the unit's settings into variables.
It is deleted: units [attach](attached-units.md), and the package [converts](package-conversion.md) wrapped ones. `command` services keep [a smaller supervisor](proxy-without-wrapper.md).

## The bugs that it caused

Model testers found nearly all of them, by comparing a unit before and after its adoption.

| Emulated | Faults | Mechanisms added |
|---|---|---|
| Signals | SIGTERM came twice (7 and 3 of 60 stops below a start script skipped their save), reached background jobs, or overtook a stop signal. A pause counted as a stop. | A relay, an idle witness process that detected systemd's broadcast, `--flush-signals` |
| The main process | Handovers by `MAINPID=` or `PIDFile=`, respawning wrappers, units of two daemons and `PAMName=` ended the unit, or signalled the wrong process | A proxy process as `$MAINPID`, `TOCSIN_PID_FILE`, `TOCSIN_NO_MAIN_PROCESS` |
| Stops | Workers were killed before they saved, signalled before `ExecStop=`, or ended by the watchdog. A crash during a stop restarted the service, which lost 44 and 53 confirmed writes. | `TOCSIN_KILL_MODE`, `TOCSIN_KILL_SIGNAL`, `ListenerLock`, channels to earlier supervisors |
| Readiness | Units were ready too early or never, and timed out while the agent was away. A helper's `STOPPING=1` stopped the unit. | `NotificationRelay`, `TOCSIN_FORKING`, `TOCSIN_NOTIFY_ACCESS`, `EXTEND_TIMEOUT_USEC=` |
| The descriptor store | A stored listener was unreachable, and stored state was lost after a crash | A memory file in place of the listener, `TOCSIN_RESTARTS_WITH_STORE` |
| The unit's own requests | A closed gate, `allow` or a stopped guard refused `ExecStop=` and `ExecStartPost=` | A list of the stop command's sockets, `tocsin-stop-record@.service` |
| The adoption | Later edits of `ExecStart=` were ignored, `{port}` was replaced in arguments, dependent units stayed stopped, and system call filters killed the supervisor | `TOCSIN_LITERAL_COMMAND`, an extra restart to find ephemeral ports, trial calls in a child |

## Stops: what was tried

| Attempt | Result |
|---|---|
| `service restart` only runs `systemctl restart` | The unit stayed stuck for a caller that is not root. |
| Kill the processes of other users at a stop, because one user's job made `systemctl restart ssh` a 94 s outage | A worker with its own user got SIGKILL 3 s into its final save. Nothing tells the two apart. Undone. |
| Withhold the survivors' SIGTERM while `ExecStop=` runs | A script that waits for `$MAINPID` and the supervisor waited for each other, and writes were lost. Undone, and replaced by the proxy process. |
| The proxy process ends with the main process (1429e763) | Three regressions: a worker's `EXTEND_TIMEOUT_USEC=` was dropped, the loss of the agent reset a draining worker, and the next run overlapped a saving one and overwrote its data. |
| Against that overlap, `$MAINPID` lasts while a listener is open | `ExecStop=` may be waiting for it. |
| The agent accepts the next supervisor once the old listener has closed | It missed SIGKILL for `$MAINPID`, and a supervisor that had not reconnected. A record lock replaced it. |
| Each successor waits `stop_timeout` for that lock | A job that kept the listener made every later restart an outage of that length. |
| Keep a draining worker's connections | Three steps: by `KillMode=`, by reconnecting, and by a channel to each earlier supervisor (7b4a51b5). `restart --force` then spared that worker, and a library that only one run had loaded still reset it. |
| Only SIGTERM is the unit's stop | With `KillSignal=SIGINT` and a save of 65 s, the supervisor restarted the service 60 s after its listener had closed, and lost 20 writes. |
| A signal with SIGCONT within 2 s is the unit's stop | So was HUP, STOP and CONT from `systemctl kill`, after which no crash was restarted. |
| Defer a signal by 50 ms if it may be a reload | The SIGTERM after `ExecStop=/bin/kill -INT` overtook it. With all later signals deferred too, 2 of 5 writes were still lost on overloaded cores. |
| Flush the proxy process at the delivery stop of SIGTERM | 15 of 15 writes were kept beside 12 busy loops on 4 cores. But `sigwait` has no such stop: 46 of 60 restarts saved, against 53 with 0.4.0 and 60 without Tocsin. |
| Append `--flush-signals` to `ExecStop=` | Run as root, it could not get the supervisor's reply, and a stop took 5 s or timed out. |
| The process of `PIDFile=` is the main one (504455cf) | The unit ended when a loop like `mysqld_safe` restarted it. With that fixed, `$MAINPID` outlived a stop signal other than SIGTERM. |
| Handle the main process's end as soon as it is reported | It overtook that process's `MAINPID=`. One handover rarely showed this; a test with 60 failed 3 of 3 runs, and passed 6 of 6 with the fix. |
| `adopt --undo` stops the unit before it closes the listener | A refused undo emptied memcached, and an undo of `ssh` in an SSH session locked the operator out. |
| Order the agent after three named network managers instead of `network.target`, to adopt units that precede it (9eefd57f) | At shutdown, a flush to a back end failed with ENETUNREACH. Undone. |

## The unit's own requests

A stop command that asks the service to save was held by a closed gate, timed out, and then stopped the next run. Its sockets were exempted, which weakened P4.

| Attempt | Result |
|---|---|
| The control group as evidence | Rejected: a proxy in the unit can relay remote input. |
| List the sockets of the command's processes | `ExecStop=+` and `PrivateUsers=` hide those. Another unit then had to record the processes before each stop. |
| Identify a socket that the command has already closed | After the FIN only a time-wait entry remains. Just after `accept`, 1 in 50 had an inode, and all had a cgroup ID for 41 to 45 ms, which a busy guard misses. |
| Start a stopped guard for the stop command | It saved the writes only if the agent ran, and reopened ports that the operator had closed. Undone. |
| Exempt `ExecStartPost=` too (a6c7bcf9) | The scenario held. Undone: that command can pass on outside input, and a failed start loses no data. |
| Redirect a service's connections to itself from its first SIGTERM on (583f2119) | A unit that reloads at SIGTERM bypassed the guard for good, and the PROXY header was missing. |

## Starts, notifications and stored descriptors

| Attempt | Result |
|---|---|
| `Type=notify` for forking units | The wait for the agent counted against `TimeoutStartSec=`. |
| Extend every start by 90 s | systemd extends the watchdog too, so a hung start lasted 90 s. |
| Repeat the extension each second | `daemon-reload` forgets it. The test had passed only because its reload coincided with the fifth message. The interval became 5 ms. |
| Send `READY=1` whenever the command daemonises; then never after `MAINPID=` | The first made a recovering server ready, and the second never started a forking unit. |
| An abstract `NOTIFY_SOCKET` | Senders that take it for a path failed. Translating `connect` and `sendto` missed `sendmsg`. |
| Follow the thread that created the socket, for up to 10,000 calls | 2,000 calls took 157 ms instead of 0.8 ms, and another thread's `WATCHDOG=1` still failed. Following new threads for 1,000 calls missed older ones. |
| A path in `/dev/shm` (108f9e29) | `RemoveIPC=yes` deleted it at the user's logout, and the watchdog killed the service. |
| Pass no stored listener to the next run | A service that resumes only with both its listener and its state started empty. |
| Restore every stored listener (966efd5c) | The build recorded the resumed start, so services lost their replica. |
| Restore none if the store holds only listeners (39c96a4f) | A service that reads its file only with the listener started empty and overwrote it, in 3 of 3 runs. Neither rule served both. |
| Refresh the copy of `ExecStart=` in `ExecStartPre=` | A change that also altered `Type=` failed the start, where the old copy had kept serving. Removed. |
| Append an `ExecReload=` that restarts the unit, for reloads that start a new daemon | systemd skipped it after the script's failed `bind`, and the service stayed down. Removed. |
| Restart once more at adoption, to find ports that the kernel chooses (ec06e98a) | Dependent units that were starting, and after the first fix those that awaited a retry, stayed stopped. |
| Report a run 2 s after its first port, without the missing ones | Replicas still waited for every port: 35 s later `can_verify` was false, without a warning. Undone. |

`adopt --undo` also took three fixes to remove only its own table. Cutting the text between its comments gave later keys to another service and deleted a second table; taking the only table between them deleted another service's.
