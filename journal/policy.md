# The signed policy

An operator of 40,000 hosts had to edit a file on each to adopt a unit or enforce it.

## Root and the agent

The agent receives the policy, but attaching needs root, and the loader granted only what a file of
root lists.

| Option | Result |
|---|---|
| A root process that rewrites the configuration file | Not built. It is another daemon, it fights with Ansible over the file, and undoing it means parsing comments. |
| A standing grant for every unit | Not built. A compromised agent could then read the traffic of any service. |
| The loader verifies the saved policy with the key in root's file (chosen) | No new process. The signature alone allows a rollback to a policy that named more units, so the loader keeps the highest version. |

The first version told the loader of a change before the file was saved, so it recorded the version only
by a race. The agent now notifies it after the save. The loader does not check the site, which it would
have to take from files of the agent.

## Stages

A signature for each stage needs the offline key each time, and start times need wall clocks. A stage has
a delay from the policy's arrival on the host instead. Hosts outside a stage keep the version in force,
which a joining host fetches from its site. Halting by itself after failures in a stage would need
reports that hostile hosts cannot fake, and was not built.

## A service that a policy drops

Its host reported no service, so `fleet status` showed `NO FILTER` during an outbreak. The host's own bug history would not do: it is empty if the policy came first, and stays after the service is uninstalled.
The host now saves the port of each detached service, and reports the name while something unprotected listens there. Any host's report of a bug in that service then makes it `EXPOSED`.
It no longer knows the build, so a patched service counts too, until `alert acknowledge`. An edit of the configuration while the agent is stopped is not recorded.

## Bad policies

The version is outside the signed text, so a host spreads a policy that it cannot parse, and says why it
refuses it. A missing unit cannot be an error, because most hosts lack most units. An independent test
showed the gap in that: a misspelt unit detached the enforced service on every host, and status looked
healthy. A host now refuses another name or unit for an adopted service that runs, and the fleet's status
names services that no host has adopted.

Retiring a filter is part of the policy, because only the newest 128 directives are kept.

Of 28 generated variants of one policy, 20 gave the same result and none was misread. The other 8 were
refused with the line and cause. One of them also got a second, misleading error, which is gone.
