# Discovering listeners

## Problem

An operator had to know each unit. On a host with eleven unprotected listeners, status showed nothing.

## Who finds them

| Option | Result |
|---|---|
| The agent, from `sock_diag` and the creator's cgroup | Needs no root, but sees one network namespace, and attributes an activated socket to its socket unit or to PID 1. Used for the count in status, which compares only ports. |
| The loader | It is privileged and should stay small; a scan of all descriptors would block its clients. |
| The `tocsin` program | It is also the agent, so each agent would load libsystemd and its five dependencies. |
| A program of its own, with the observer's scan | Chosen. Discovery and the observer cannot disagree on what listens. |

The count is computed only when `tocsin status` or the exporter asks. A drill polls 1,000 agents that share one socket table.

It is no warning. Every host has listeners that its operator leaves alone, such as a time server on loopback, so a warning would never end and would hide the others.

A DHCP client was first listed like any UDP server. A tester ran `adopt --all --mode enforce` and rebooted: the boot gate held the DHCPv6 replies, without which the host had no address and so no lease.

## Names

A name must be equal on hosts that never talk about it. A unit's instance often holds a version (`postgresql@15-main`), and a scope a container's ID, so both are left out.
Two instances of one template then collide. No rule names both independently of each other, unless it always includes the instance, which splits the far more common single instance across versions.
