# Review of the Windows confinement

A model that wrote none of the code read `src/sandbox/windows/confinement`, the Windows security, process and
local socket code, and `supervisor/windows/service_run.cpp` at 1b4439d. Nothing was run, on Windows or under Wine.
"Fixed" means that the change in 6921dc1 was read.

## Findings

A title in quotes is a Microsoft page that was opened, in a stored copy of its source.

| Finding | Source | State |
|---|---|---|
| Closing an invalid handle raises an exception only under a debugger, so a double close killed the live service | "CloseHandle" | Fixed |
| A replica's job is nested in its worker's, and a failure to set UI limits was fatal | "Nested Jobs" | Fixed: those limits are optional |
| The loopback block required both ports to differ, so the replica's own port as a source passed it | "FWPM_FILTER0", "ALE Layers" | Fixed, and the probe tries it. The permitted port still has no protocol or address condition |
| A live service could send Ctrl-Break to the agent, guard and workers on its console | "GenerateConsoleCtrlEvent" | Fixed under the service control manager. Services still share the console with each other |
| One read-only file made a staging slot unusable, and the pool kept choosing it | "DeleteFileW" | Fixed |
| The probe's process creation opened `NUL` first, which an AppContainer cannot, so the check could not fail | Reports in Microsoft's win32-app-isolation and mxc repositories | Fixed |
| No check distinguished a less privileged AppContainer from an ordinary one | "Launch an AppContainer" | Fixed |
| Replicas had the worker's SYSTEM token, so only the package check protected the key | "Launch an AppContainer" | **Partly fixed**: no privileges, and the administrators' group only denies. The user is still SYSTEM |
| An existing data directory kept its inherited ACL | Memory | Fixed |

## Open, and stated in `docs/windows.md`

- Every less privileged AppContainer can read Program Files and FAT volumes (from memory). P7 does not hold for
  service data kept there, and `tocsin.toml` is readable.
- Workers are unconfined SYSTEM processes that parse what replicas control. The live service's debugger runs in
  the agent.
- Protected services share LocalService with processes that hold `SeImpersonatePrivilege` (from memory). They also
  get SYSTEM's environment ("CreateProcessAsUserW") and can append to the agent's log.
- The self-test tries only loopback, where the firewall's own isolation would hide a fault in the agent's filters.
  It runs when a worker starts, not periodically.
- No page that was opened says that a socket created under impersonation reaches an AppContainer. If it does not,
  the self-test fails and the host only relays.
- `tocsin selftest` runs as an administrator, and the service as SYSTEM in session 0.

## No fault found

- Against pages: the profile name's length and characters ("CreateAppContainerProfile"), the launch attributes and
  capability derivation ("Launch an AppContainer"), and the empty desktop name ("CreateProcessAsUserW").
- From memory: attribute numbers, the handle list, argument quoting, the named pipe's handshake and owner check,
  and the WFP GUIDs. The package condition's GUID also matches public bindings.
- MinGW's WFP structure layouts and enumeration values pass `static_assert`s against values from memory.
