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
