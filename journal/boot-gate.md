# Closing the gate from boot on

## Problem

Pinned programs end with the kernel. After a boot an enforced unit served without its gate and filters until the agent had attached it, and for ever if
the agent's configuration had a typo. That is P3 and P4 broken at the very moment when a host returns into an outbreak.

## Options

| Option | Result |
|---|---|
| `ExecStartPre=+tocsin-loader --arm` in the drop-in file, the intended design | Rejected by reading systemd.service(5) and systemd.exec(5). The `+` runs the command as root with the unit's `Environment=` and `EnvironmentFile=`, so a service that can write its environment file gains root through `LD_PRELOAD`. It runs in the unit's cgroup, where the observer takes it for the service's own exec, and adds a process to every restart after a hit. It also comes after an activated socket has begun to queue input. |
| `Requires=tocsin-loader.service` | A stop or restart of the loader would stop the service. `Wants=` alone fails open. |
| A generator that writes drop-in files below `/run` | It needs no writable `/etc`, but may run before `/var` is mounted. |
| An early oneshot unit, and `AssertPathExists=` for a marker that only a gated unit has | Chosen. No process runs in the unit, a restart costs nothing, and PID 1 evaluates the assertion outside the unit's root. |

The oneshot is the loader itself with `--restore-gates`: it takes the path by which a new loader takes over from a dead one, and exits. So a boot has no logic of its own,
beyond asking systemd for the unit's cgroup again, because `Slice=` may have changed.

Only enforced services are remembered. A first draft kept all records in `/var/lib`, which would have ordered the boot of an observed service after Tocsin.

The order of writes is record, marker, drop-in file, and the reverse for removal. So a crash between two of them leaves a gate without an assertion, never a unit that cannot start.

## A unit that changes its slice

A tester added `Slice=` to a filtered unit and restarted it. The kernel follows the old path, so 6,128 of 6,132 variants ran in 60 s, and status showed no process.
Following the unit by polling leaves a window, and so does systemd's `Reloading` signal. An assertion cannot name the cgroup, because `%c` is deprecated.
So the drop-in file fixes the slice, and the agent polls only for observe mode and for an override.

## Shutdown

Without any ordering the agent stopped first, and the gate closed 3 s later. A tester's application that saved to Redis from its `ExecStop=` lost that write; the wrapper's `After=tocsin.service` had hidden this.
The drop-in file now has that line. It once made a cycle for units before `network.target`. Taking the agent out of that target's order avoided the cycle, but a `command` then lost its back end
while it saved. So the loader omits the line where systemd's graph already leads from the unit to the agent.

## Not measured

The tests discard pins, `/run` and every unit inside one container. No test boots a machine.
