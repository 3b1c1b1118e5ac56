# Programs under the service control manager

Nothing here ran on Windows. Figures are real processes under Wine 8.0, on 4 cores of a heavily loaded machine.

## Problem

The Windows agent started a `command` itself and debugged it from one of its threads. A real service exits when `StartServiceCtrlDispatcher`
fails, must keep its account and recovery actions, and must outlast the agent.

## Who debugs the process

| Option | Result |
|---|---|
| The agent attaches to the running process | Not built. The service already holds the public port, and only a kernel driver can redirect it. A crashed agent would leave breakpoints that kill the service. |
| The agent runs the program, and imitates the manager | Not built. It would need the account's password, and `sc` would no longer reach the program. |
| The `Debugger` value of Image File Execution Options | Not built. It applies to every program of that file name, replicas included. |
| A host that is the service, and forwards controls to an imitated dispatcher | Not built. Power, session and device events and each use of the status handle would have to be forwarded. It is the fallback if Windows refuses the next option. |
| **A host in the `ImagePath`, whose child connects to the manager** | Chosen. "Preparing to Debug the Service Application" starts services as children of a debugger, and event 7039 exists for that case. The host reuses `ServiceRun`. |

"Debugging a Service" calls that technique unsupported since Vista, and gives the missing desktop as the reason. The host needs none.

The price is a restart at adoption, and a proxy: clients are refused while the agent is down, even in observe mode. A host that relayed the
public port meanwhile was not built, because that port is exclusive, and cannot change hands while a connection lasts.

## State

The `ImagePath` holds the original command and the ports. So one call switches it, an undo needs no saved file, and the host reads no configuration. A dependency on the
agent's service was rejected, because stopping the agent would stop the service. The `ImagePath` is written before the table: the reverse order could leave a service
whose port the guard takes first at a boot. The host is a copy, because the installer's file disappears at a removal, and would stop every service at an upgrade.

## Children

A replica is one process, and starts none. So the process that listens counts as the service, and replicas run its command line. Debugging all descendants
was rejected: a helper's crash cannot be replayed, and it would slow each of them. The first design killed what was left when the program ended, which could
have lost a child's data. The host now only waits.

## Wrong guesses

- Wine's manager would notice a crash. It reports `RUNNING` for ever, and the first drill lost its origin. A service whose process has ended now counts as stopped.
- The original command could be passed with the resolved program. `CreateProcess` adds quotes to a path with spaces only if it finds the program itself, so the service got two more arguments.
- Wine would name the owner of each listener. It searches Linux descriptors, which a process has only after certain calls on a listening socket. The fixture makes one.
- A crash always calls for a restart. A fault that a service handles shortly before `sc stop` counts as a crash too, so the host watches `SetServiceStatus`.

## Checked against Microsoft's pages

"StartServiceCtrlDispatcherW", "ControlService", "ChangeServiceConfigW", "EnumServicesStatusExW" and "DebugActiveProcessStop" were read. The socket tables, the
access rights of the socket's directory, the console at a shutdown and the offsets of the process parameters are from memory.
