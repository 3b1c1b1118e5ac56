# Roster encoding

Every agent holds the whole roster, loads it within its 1 s restart budget, and sends it to peers.

| Option | Result for 40,000 hosts |
|---|---|
| Signed CSV or JSON | Not built. Hexadecimal keys alone are 2.6 MB, and the text must be kept for forwarding. |
| Protobuf messages, or a vector of structs | Not built. `RosterHost` has about 140 bytes, so over 5 MB in addition to the encoding. |
| Flat records that are decoded on demand, with an offset and a key index (chosen) | 2.6 MB encoded, 3.0 MB of heap in total, 25 ms to verify and load (`roster_benchmark`, one real process, median of 20). |

The file that an operator reviews before signing is still JSON.

## Mass removal

The check was first planned for every agent. But a host that missed many versions sees all their
removals at once, and would refuse the fleet's roster for ever while still accepting the removed keys.
An override flag inside one signed version has the same flaw. So `roster build` and `roster apply`
check, and agents compare only signatures and versions.

## Inventories

Of 46 generated variants of one inventory (delimiters, line ends, quoting, title rows, other scripts),
37 gave the expected roster and none was misread. The other 9 were refused with the cause: control
characters in a name, a missing column or value, no hosts, or a line of text below the table. A line
below the table stays an error, because it cannot be told from a host whose other cells are missing.

## Failed fixes and rejected options up to 0.5.0

- Rosters first travelled only over TLS links, which need both keys in both rosters. Hosts with an old one formed their own quorum, so they are now also offered by datagram.
- A link had one download at a time, whose timeout each chunk renewed. A hostile host delayed its own removal by 6 minutes, and from another site for good.
- Two signed rosters of one version only give a warning. Choosing either could readmit a removed key.
- A roster without a counted host is refused. Counting hosts that are not installed would close the first hosts of a roll-out for good.
- After a change of the peer port the old one stays open. Replacing the transport would cut off hosts with the old roster.
- Keeping a copy of a damaged roster (a9a3d01e) was fatal if it failed, so on a full disk the agent exited in 3 of 3 runs.
