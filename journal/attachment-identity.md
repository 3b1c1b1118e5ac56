# What identifies an attachment

**Problem.** The name, the data directory and the user all identified an attachment. A change of the first detached the unit for a moment, and a change of the others left its gate closed for good.

| Option | Result |
|---|---|
| Attach the new name, then detach the old one | Not built: a cgroup has one service ID, and held input cannot move to another queue. |
| An agent ID in the data directory | Not built: an empty disk has a new one. |
| The unit or cgroup, and the open ATTACH connection as the lock | Chosen. The kernel's state never changes at a takeover, and two running agents still exclude each other. |

DETACH_OTHERS lists the targets that stay, so its order among the ATTACH requests does not matter. It covers the records with the same data directory or the same configuration file.
If both change and the table is removed too, only `--undo` or `--detach-all` ends the attachment. A changed `loader_socket` leaves the attachment with the old loader.

**Still open.** A drop-in file that sorts after `tocsin-enforce.conf` can move the unit to another slice, where it is unprotected until the agent has attached it again.
Following the future path after each `daemon-reload` would shorten that, but not for a restart that follows at once. Only a kernel program that matches the unit's name in every slice would end it. Neither was built.
