# Transparent routing behind the proxy

## What it was

With `client_address = "transparent"`, the guard of 0.5.0 connected to the service's loopback port from the client's own address, and policy routing returned the replies. The supervisor
emulated `getsockname` and `IP_PKTINFO`, and chose a private address for each of the service's sockets. It is deleted, because the [kernel path](kernel-data-path.md) leaves the sockets alone.

## The bugs that it caused

- A transparent connection cannot change its address family, so an adoption ended IPv6 service. Link-local clients, a trusted proxy's IPv6 clients and IPv4 multicast each needed a fix.
- A missing routing rule left clients hanging while status was healthy, three times.
- Services saw the wrong interface or address. dnsmasq answered nobody or every network, and Apache served one site on all addresses.
- Clients reached another address's socket. Remote clients of Mosquitto got its anonymous listener, from loopback and, after the first fix, from the LAN address.
- A UDP service could not send to other peers: 10 of 10 and 20 of 20 forwarded records were acknowledged and lost, Serf's probes failed, and dnsmasq answered 0 of 3 DHCP requests. That was never fixed; `adopt` only left the DHCP ports unguarded.

## What was tried

| Attempt | Result |
|---|---|
| Bind a dual-stack UDP socket to the loopback interface | Its replies had no route without rules for `oif lo`, so a host with the rules of 0.4.0 answered nobody. Adding them later cleared the error, but served IPv6 only after a restart. |
| Translate `IP_PKTINFO` at each `recvmsg` and `sendmsg` | One sequential client of dnsmasq got 4,000 to 7,800 replies a second instead of 22,600 to 27,500. A secondary address looked like the primary one. |
| Exempt port 69 from that | dnsmasq gave its TFTP files to excluded networks. |
| Move a TFTP transfer's bind to loopback (8953586c) | `in.tftpd -R` compares `getsockname`, and completed 0 of 10 downloads instead of 8. |
| Follow each new UDP socket to its first destination, and move it to loopback if that is a client (18b9c174) | dnsmasq forwarded 300 to 1,110 queries a second instead of 650 to 1,490 (median ratio 0.41). A socket that acknowledged a record and then forwarded it lost the record, and 5 of 5 route lookups by `connect` gave 127.0.0.1. |
| Limit that to services that bind port 69 (7721aaf8) | Replies from another port were lost again (0 of 5), and TFTP servers with `{port}` completed 0 of 4 downloads. |
| The supervisor sends datagrams for other peers from its own socket | The collector saw an ephemeral port, and its answer was lost in 3 of 3 runs. One client got 1,800 to 2,100 ordinary replies a second instead of 2,300 to 13,400. Removed. |
| Use the client's port as the key for its destination address | Rejected: a local client owns that port already. The guard tagged its socket instead, which a unit without `AF_NETLINK` could not read. |
| Accept IPv6 clients whenever there is a trusted proxy (a139a570) | A service that binds only `::1` served 0 of 3 IPv4 clients. |
| Listen at `[::]` | `IP_MULTICAST_ALL` is off on IPv6 sockets, so 0 of 3 requests to an IPv4 group were answered. |

The rates are from real processes on a loaded machine, in three to five short runs.
