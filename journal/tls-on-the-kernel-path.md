# TLS on the kernel path

## Problem

The proxy terminates TLS with a copy of the service's key. An attached service keeps its sockets, so the capture had only
ciphertext: no detection, no screening, and replays needed a `tls` table. Requirement: no setting, no key, 90% of bare throughput.

## Where the plain text comes from

| Option | Cost | Result |
|---|---|---|
| Uprobes on `SSL_read` and `SSL_write` | 75 µs for each request: nginx fell from 39,700 to 12,400 requests/s, behind the proxy's 27,800 (prototype) | Rejected. They also come after the gate, so they cannot screen. |
| A hook in the service's process | Bare speed (prototype) | Rejected: it changes the service |
| Probe `EVP_KDF_derive`, whose parameters are a public interface | About 19 hits for each TLS 1.3 handshake, by counting the derivations; not built | Rejected: no argument identifies the connection. Matching needs trial decryption, whose cost a client controls with handshakes that never finish. |
| Probe `EVP_CipherInit_ex` | Not built | Rejected: TLS 1.3 sets the IV for each record, so ChaCha20 would need a probe on each |
| **Probe the function behind the key log** | 5 hits, 3.9 µs (3.8 to 6.2) for each handshake; 0.02 µs without the probe | Chosen |

That function is not exported. The code that loads the string `CLIENT_RANDOM` calls it, in both libraries. The offsets of the two randoms come from
decoding the exported accessors. The same search worked unchanged on OpenSSL 3.0.19 and 4.0.1, GnuTLS 3.7.9 and 3.8.13, and Node 20's static copy.

The kernel emulates only branches and pushes. The prototype measured about 15 times the cost for a single-stepped instruction, so the probe is at the first
emulated one, and the attach cookie says in which registers the arguments are by then.

OpenSSL logs the client's application secret only after it has read the client's Finished. A client that sends its request in that packet could
never be screened. So the probe also copies the master secret and the transcript hash, at fixed distances from the exporter secret. That is the only private layout in use,
and the guard checks it by deriving the server's secret.

nginx, three cores of a machine with a load average of 46, five alternating rounds of 3 s, server CPU time in µs for each request:

| Workload | Bare | Attached | After an alert |
|---|---|---|---|
| Keep-alive | 26.6 (25.1 to 28.0) | 30.2 (25.9 to 32.5) | 30.6 (29.2 to 68.4) |
| One TLS 1.3 handshake for each request | 917 (772 to 932) | 931 (843 to 1,047) | 1,078 (934 to 1,084) |

Keep-alive traffic hits no probe, so its 88% (82% to 103%) is the capture's cost and the noise.

## Long connections

The rings lose the middle of a connection, and with it the record's sequence number.

| Option | Result |
|---|---|
| Count records in the kernel | Not built: every packet would pay |
| Search | Kept for ChaCha20 and CCM, under a budget that all connections share |
| Compute it | TLS 1.3 with GCM: the tag is GHASH xor AES(nonce), so two passes over the record and one block decryption give the nonce |
| Do without | TLS 1.2 with GCM or CBC states its nonce. After a gap these are decrypted unauthenticated; a replay still decides. |

CBC and CCM are supported because both libraries accept some of them by default, and the client chooses the suite.

## STARTTLS

Debian's PostgreSQL has TLS on, and its clients prefer it, so status claimed detection that did not exist.

| Option | Result |
|---|---|
| A field in the alert for the start of TLS | Rejected: it changes the format |
| A marker message that starts TLS in the replay | Rejected: a client could send the marker, and so derail every replay |
| **Drop the request for TLS, and replay in plain text** | Chosen. It changes only the guard. The switch needs an exported secret, which no client can imitate. |

## Client certificates and helper programs

A request for a certificate does not show that it is required. So a replica that requests one gets a whole handshake without input, and `can_detect` is false if it then ends the connection.
nginx completes the handshake and refuses the request, which only `service test` finds.

Dovecot's TLS runs in `imap-login`, whose libraries the server does not load. Status said that it uses no TLS library, and now says what was not probed. Probing the libraries of helpers was not built.

## Wrong guesses

- Two observers chose different probe sites in one file. A uprobe's breakpoint appears in every private mapping that is not writable, also in libelf's.
- A read-only descriptor of a BPF map cannot be mapped: the kernel drops `VM_SHARED`, which the map then demands.
- GnuTLS was expected to derive the client's secret late, at least after a certificate request. In 3.7.9 the request could be screened at once in both cases.
  Only False Start reached the code that divides a packet.
- OpenSSL sends its Finished before it derives the application secrets. On a busy host a request overtook them and passed unscreened, in 2 of about 20 runs.
  Such a packet is now divided for every address.
- The first benchmark showed 5 ms for a bare handshake. The machine's OpenSSL configuration prefers P-384; the benchmark's server now selects X25519.
- A service that requires client certificates refuted a valid alert, because the replay's handshake failed silently.
