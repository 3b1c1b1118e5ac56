# A fleet set up from the manual alone

An independent tester, a model that had written none of the code, read only `README.md`, `docs/` and `toys/README.md`. The hosts were eight containers with systemd
(`tests/system/systemd_host.py`) on one bridge and six cores, with the Debian packages of commit b645528a. The machine's load average was 250 to 480 on 32 cores, so the times are no benchmark.
This file records the first attempt. It is not updated when a fault is fixed.

## Result

| Task | First attempt |
|---|---|
| Six hosts in two sites, from the package to `fleet test` | Passed. Each host took the installation and `tocsin join`, which returned in 0.3 to 0.5 s. The first host also took two `token create` and the test. 6 of 6 hosts passed, the last after 278 ms. |
| Replace two hosts | Passed. The one with its predecessor's name and a new address joined in 15 s. The test named the other's predecessor as `no_answer` until `issuer remove`, as the manual says. |
| Adopt a unit by hand, and on all hosts by a policy in two stages | Passed. The second site followed after its delay of 15 s. |
| Four bad policies | Three were refused with their cause: an unknown key and value, a rule without a setting, and a site in the wrong case. **The fourth, with a misspelt unit, removed the protection of five hosts.** |
| An outbreak of the toy `freightd`, with one agent stopped | One host was reached. A second trigger was blocked on another host, and the stopped host blocked one 2 s after its start. |
| From the console: which hosts were reached? | Right: the host, its time, the attacker and the silent host were on the first screen. |
| From the console: what must be patched? | **Not answered.** It showed `build 3c3dec98` instead of the package `tocsin-drill 0.6.0`. |

## Where the product misled

| Observation | Expected |
|---|---|
| After `unit = "frieght.service"`, each host detached the service that the previous policy had adopted. `fleet status` showed the policy in force, `NO FILTER` and no warning. Repeated after the outbreak, the trigger crashed the service. Only `tocsin status` on each host named the missing unit. | A refusal, or a warning in the fleet's status |
| Hosts that had proved the bug had an empty `package_version`. | The package, which `console.md` promises |
| `service discover` printed `PROTECTED no` for a service that a policy had adopted and enforced. | `yes` |
| The first host, on which the manual has the operator work, did not warn that it was the only witness. The other hosts did once they enforced a service, so `fleet status` and the console counted warnings without giving their text. | The warning on the first host, or its text in the console |
| The console listed its own port as an unprotected listener. | No entry |
| Status showed `Can verify: no` without a reason just after `service adopt --apply`, and `yes` at the next look, 20 s later. | A state that says that the test is pending |
| One of four fleet tests took 13 s for the median host and 38 s for the last. The others took under 0.4 s. The cause was not found. | |
| `issuer status` printed `Sites (none: all): []`, and `issuer remove` a JSON array. | Plain text |

## Where the manual misled

- `enrolment.md` opens with "nothing else depends on" the issuer. Its section on probation says that every enforced service does, for the first day.
- No page shows how to rehearse on a real fleet. `tocsin-drill` installs `freightd` without a unit or a command that sends its trigger, and the toy listens only on loopback.
  The tester wrote both from the wire format in `toys/README.md`, which no package installs.
- The README's first example is a local fleet of `tocsin init`. It names neither `tocsin join` nor the console, and its table lacks the pages on enrolment, policy and packages.
