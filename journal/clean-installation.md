# Following the manual on a clean Debian 12 root

A model that wrote none of the code followed the README, enrolment, deployment and outbreak pages as a
user with `sudo`, in a `debootstrap` root under `systemd-nspawn`. The package's units ran under systemd 252,
on one host. The system tests emulate units, and had missed the faults in systemd's own behaviour.

## Faults

| Fault | Fix | Regression test |
|---|---|---|
| Without an agent, `alert verify` and `service test` built replicas with no private paths. With an agent, the paths were not canonical. A directory in `replica.files` then gave a replica the keys inside it (P7). | Both use the canonical private paths. | Yes |
| Without an agent they ignored `working_directory`, and searched the caller's `PATH`. | They describe the command as the supervisor does. | Yes |
| `systemctl reload` exited with 0 when the agent refused the file, so a service could stay in observe mode unnoticed. | The unit runs the new `tocsin config reload`, which waits for the existing control request. | Yes |
| `systemctl start` exited with 0 before the agent answered, and when it could not start at all. | `ExecStartPost` waits for `tocsin status`. `postinst` ignores a failed restart. | No: checked under systemd |
| After `sudo tocsin agent`, or `roster apply` without a data directory, the unit never started again. | `ExecStartPre` gives root's files to the agent's user. Refusing to run as root would break existing uses. | Yes |
| Where `pidfd_getfd` is denied, as by default under `systemd-nspawn`, a service bound its port unconfined and was reported as not listening. | The supervisor tries the call before the service runs. | Yes |
| A control socket that the user may not open counted as no agent, so a command went on without the running build. | It is an error. | Yes |
| After a change of `operator_key`, `roster apply` reported an older version as spreading while the agent ignored it. The former key's roster caused a warning at every later load. | It compares with the agent's version, and replaces that file. | Yes |
| `./run` installed every test tool: 371 packages, with 2,179 MiB in `/usr`. | Two package lists: 121 packages and 580 MiB. | No: checked on the clean root |
| By reading: after a killed or concurrent run, `install-dependencies` overwrote the machine's `policy-rc.d`. | A marker line and a lock. | No: checked with SIGKILL |
| The Redis example made the guard's first stop fail. A purge left `/run/tocsin`. | Corrected. | No |

Of 170 mechanical variants of two inventories, a configuration and an unsigned roster, none crashed. A
site name in another letter case silently made a second site; `roster build` now warns. Some errors of
`roster sign` lacked the file name.

## Left as it is

- A site name with a trailing full stop or full-width letters still makes a second site without a warning.
- Text tables escape non-ASCII site names and reasons as `\xNN`, like attacker-chosen bytes.
- `alert verify` runs a library whose file name differs from the running one's as a program, which is
  inconclusive. The manual states the rule.

## Structure

The include graph has no cycle, and `overlay` still includes only `alert` and `common`. A search for
common system calls found only two calls of `std::signal` outside `platform`. No function lacks a caller,
and every test without an assertion of its own calls a helper that has one. The 60 largest repeated runs
hold no repeated logic of `src`; comparing function names found two helpers and two constants defined
more than once.

## Version 0.4.0

Another model that wrote none of the code repeated the method, with a one-host roster. `./run` installed its
packages, built in 7 minutes on 8 busy cores (31 CPU minutes, with a read-only compiler cache whose hits were
not counted), and passed its drill. The README's four hosts served. Enrolment, adoption of Samba and nginx, the
commands of the outbreak page with one inert trigger, a patch, a reinstallation and a purge followed.
The test packages installed and all 826 Python tests were collected; `./test` did not run whole.

| Fault | Fix |
|---|---|
| `service test` advised listing a program that `replica.files` already listed. | It names only unlisted programs (49beb48, with a test), and a timeout like the other limits. |
| `filter` and `alert` commands labelled a code location `Site`, which `status` uses for the depot. Observe mode's lines were misaligned. | 57ffdc1 |
| Removal lacked `systemctl daemon-reload`, so the service started under `tocsin exec` again, and a routing rule remained. | Manual |
| `fleet observe`, `fleet allow-queries` and `gate open` failed as printed, without `--for`. | Manual |
| The Samba example names its service `samba`, and the next step tested `smbd`. Hosts that mix the two methods would not protect each other. | Manual |
| Only `adopt`'s output said that its default ends IPv6 service. The administrator's machine never installed the package. | Manual |

Of 52 variants of an inventory and 26 of a configuration, none crashed, and all 23 rejections named their cause.
`Hull.` silently made a second site; it now gets the warning (3fc7f00), as full-width letters already did.

`adopt` first found no process of a running unit. That was my mistake: I had entered the container without
its cgroup namespace.

### Not fixed: a replay corrupts the request after Samba's RPC

With the Samba example, `service test --recent` fails after `smbclient -L`. The replica answers the RPC, and so
`test_rpc_over_a_named_pipe_replays` passes, but not the CLOSE after it. Its log shows that the first byte of that
request had become 6. The slower replica answers asynchronously: it sends STATUS_PENDING first, and its header
holds the asynchronous ID 6 where the live one has zeros and the tree ID. Probably the comparison takes that
for a handle, and binds it to zeros of the next request.

I first suspected the CPU and memory limits; raising them changed nothing. The replay already retries without
ambiguous matches. I tried and discarded three changes:

| Change | Runs that still failed |
|---|---|
| Compare only the final message of each reply | 2 of 2 |
| Ignore a value whose four or more bytes are zeros in the replica | 1 of 1 |
| Both | 4 of 4 |

So the explanation is incomplete. The next step is to record the bytes that the replay sends. Adding
`assert result["passed"]` to that test reproduces the failure on a loaded machine, though not always: its only run on
the unchanged code passed.

At dc084b05 an ordinary user followed the README on a new root again. `./run`, the four local hosts, and the package's installation,
enrolment and purge worked; systemd was not booted there. `./test` lacked `libnode-dev`, so twelve tests timed out: the development machine had another vendor's Node.js.

Smaller matters that remain: `Can verify` is `no` without a reason while the first replica starts, and a failed
`service test` prints `Traceable: no` although it did not try.

## Version 0.6.0

An ordinary user with `sudo` cloned a `file://` URL on a new `debootstrap` root under `systemd-nspawn`, without booting it. The compiler cache had no hits. `./run` installed its packages, built with 75 CPU minutes,
and passed its drill. At 9641a0bc `./test` passed every unit test that needs no root, and failed 20 of 1,689 system tests, all through faults of the tests:

| Tests | Cause | Fix |
|---|---|---|
| 18 of effects and runtimes | They used the kernel path without root. CI runs as root, so it never showed. | The fixture skips them, as the other 376 are skipped. |
| A read-only data directory | A user namespace may not clear `nosuid` and `nodev` of the container's `/tmp`. | The mount keeps them. |
| A lookup of `/run/lock` | A container that has not booted has none, so the refutation was right. | Skipped there. |

The affected files then passed there; the whole of `./test` was not repeated. Both packages installed, and their `tocsin drill --hosts 8` passed with the checkout moved away.
