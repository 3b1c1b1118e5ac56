# Converting wrapped units during the package's upgrade

## Problem

Version 0.5.0 started each protected unit through `tocsin exec`, and its guard owned the public ports. The new package has neither the wrapper nor the keys of
those tables. An upgrade that only replaced files would leave an agent that refuses its configuration, and units that fail at their next start. One of them may be
the SSH server through which the operator runs the upgrade.

Three facts of dpkg shape the answer. Only a failure of `preinst` leaves the old package untouched. The new programs do not exist yet at that point. And apt unpacks
many packages before it configures any, so minutes can pass between the two, in which another package may restart a wrapped unit.

## Options

Only the chosen rows were built; the others were rejected by reading.

| Question | Option | Result |
|---|---|---|
| Where to check the kernel | In `postinst` | The old wrapper is gone by then, so a refusal cannot leave the host unchanged. |
| | A shell script in `preinst` that looks for BTF and modules | It would guess what only loading the programs shows. |
| | `tocsin-convert` and `tocsin-loader` in the control archive | **Chosen.** It attaches an empty cgroup, which also tries the firewall. Their libraries become `Pre-Depends`, and the package holds both twice. |
| When to stop the units | In `preinst`, while everything old still exists | The outage lasts until `postinst`. Stopping a wrapped SSH server ends the upgrade itself, with that server down. |
| | Restart them bare in `preinst`, and attach later | An enforced unit would serve without its filters meanwhile. |
| | In a unit that `postinst` starts | **Chosen.** It outlives the session. The agent's unit wants it, so a reboot after unpacking finishes the conversion too. |
| How the old wrapper still stops | Keep `--flush-signals` and `tocsin exec` in the new package | Code only for old programs. |
| | `dpkg-divert` holds the new programs back | Every abort path of dpkg must undo it. |
| | Copy two programs, and override the drop-in files below `/run/systemd/system.control` | **Chosen.** Nothing in `/etc` changes before `postinst`, and `abort-upgrade` deletes one directory and the overrides. |
| How to repeat an interrupted run | Plan again from the files | Fails between two writes: once nginx's site has changed, nothing shows that its table may be converted. |
| | Stage all new files, and rename that directory once the units have stopped | **Chosen.** A repetition installs what is left. The list of units to start only grows. |
| How to edit the TOML | Write the parsed document again | It loses the comments, among them the markers that `adopt --undo` needs. |
| | Delete and insert lines at the parser's positions | **Chosen.** The result is parsed and compared with the edited document; if they differ, as for an inline table, the document is written instead. |
| The listeners | Drop them, so that ports are discovered | Discovery orders TCP first, but the examples had Samba's 445 before 139 and dnsmasq's UDP before TCP. Stored alerts, and those of hosts that are not upgraded yet, would replay on the wrong port. |
| | Keep them | **Chosen.** This needed two changes of the product: a listed port that is missing no longer stops the others, and status compares `listen` with what the service binds. |
| A wrapped command that differs from the unit's own | Use the unit's | The manual told operators to edit the copy, so this could start the service on other data. The command that runs stays, and the upgrade says so. |

A service that listens only on a private port, or expects a PROXY header, cannot be converted without knowing its configuration language. The upgrade refuses it and names the
change, which the operator can make under the old version without losing protection. The nginx example is the one exception, because the package shipped its site.

## Wrong guesses

- **`allow` in observe mode** was first a printed note. The proxy applied it in both modes and the kernel path does not, so the conversion would have exposed the service. It is now a refusal.
- **An invalid file was accepted if no unit was wrapped,** for the sake of hosts that are not enrolled yet. A `command` table that the new version refuses would then have left the agent down. Only an empty `operator_key` is exempt now.
- **The replica settings would work unchanged.** The wrapper of a root service opened them as root, and the observer opens them as the agent. One file of `/usr/libexec/samba` has mode 0700, and so had OpenSSH's throwaway keys.
  A listed directory now skips what it cannot read, and the conversion gives those keys to the agent.
- **The agent would still start at boot.** Nothing required `systemctl enable tocsin`, because each wrapped unit pulled it in. The conversion enables it.
  For the same reason it must start the agent even if every unit is stopped: a later `systemctl start` served Redis without its gate and its saved filter.
- **The configuration could stay a conffile.** Its comments have changed, so dpkg would ask at every upgrade, and one answer discards `operator_key`. `postinst` now installs a template once.

## Tests

`tests/system/test_package_conversion.py` installs the real package of 0.5.0 under systemd: an adopted unit whose data survives only if both of its stop commands work, all 14 examples,
Redis with a saved filter, a kernel without BTF, a kill of the conversion at four points, a stop and a reboot between unpacking and configuration, and an upgrade through the wrapped SSH server.
The kernel without features is a hidden `/sys/kernel/btf`; a missing firewall module was not tried.
