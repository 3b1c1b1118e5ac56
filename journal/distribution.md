# Distribution

## Problem

One Debian package put hostile peers and a vulnerable toy on every production host, and nothing installed on RPM distributions.

## Choices

| Question | Chosen | Rejected, on paper |
|---|---|---|
| The RPM's libraries | It requires those that RPM distributions have under the same names, and brings copies of the others, found through a run path that `patchelf` sets. | Requiring all of them names Debian's own library versions. A run path in every build would add look-ups to each process of the Debian package. |
| The RPM's scriptlets | The Debian package's scripts, with a line that sets their argument | A second copy of their logic |
| AppArmor | One unconfined profile for all programs, linked into place only where AppArmor 4 is installed | A profile for each program, because `NoNewPrivileges=` can forbid the change. A file in `/etc/apparmor.d`, which AppArmor 3 cannot parse. |
| Ansible's token | On standard input, with `no_log` and a separate task for the error | An argument, which the process list shows |

Neither the RPM on its own distribution nor the profile in a kernel has been tried.

## Mistakes

- To name the package of a missing `tocsin-drill`, the command first tested whether the file exists. On Windows the name lacks `.exe`, so `tocsin metrics` stopped working there. It now extends the error of the failed start.
- The RPM's test twice reported leftovers after a removal. I suspected a race in stopping the observer, and 64 isolated runs showed none. The probable cause was a concurrent test's BPF mount, which the test host inherits.
- `alert verify` with a wrong port waited for over 160 s. Ending the pool's retries was not enough, because a worker itself tries several starts; without a configuration each now has 15 s.
