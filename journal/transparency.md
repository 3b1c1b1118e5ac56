# A guarded service against a bare one

`tests/system/test_transparency.py` runs one service both ways and compares what it and its client observe.

- **Slow requests.** The wait for an incomplete frame restarted with each byte, so the service's own header timeout fired first.
  It now counts from the first byte.
- **HTTP parser.** Debian 12 offers Boost.Beast (150 MB of headers) and llhttp 8 as C sources. llhttp kept the scanner's shape.
  Tabs in the header section are fed to it as spaces, so that optional white space cannot end the framing.
- **UDP replies from another port.** Sending them from the public port would work for TFTP, but the guard could not tell where
  the client's next datagram belongs. Each such port gets a public counterpart, with its own inspected session.
- **Ports.** A killed agent's guard can hold its port for a moment, and a virtual address may be absent. Listeners use
  `IP_FREEBIND` and retry after a start. A reload with a port in use is still refused, because the old settings can stay.
- **Routes.** Failed connections would reveal missing transparent routes only for TCP, and only with clients. Status asks the
  routing table instead.
