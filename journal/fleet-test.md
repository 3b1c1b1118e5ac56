# The fleet test

The test must use the real overlay, sandbox and disk, and leave nothing behind.

- **Not a service in the logs.** A pseudo-service would enter catch-up, so a test could close a gate, and each test would stay in every index. The alert uses the same links, partners and rounds, without a log.
  A host that misses all rounds therefore fails the test, although repair would have brought it a real alert.
- **Forwarded at once.** Its signature makes it unforgeable, so a host with a broken sandbox does not hide those behind it.
- **Authority.** Any host could use a rate limit up, so the signer must be the operator, the issuer or the authorised querier. Issue times are ordered for each signer: one order for all would let a stolen issuer key block
  the operator with a time in the future.
- **The target** is a separate executable, because a Windows worker gets a build's files from the disk. It jumps only to unmapped addresses, so shipping it adds no bug.
- **Times.** Acknowledgements to the origin would need no clocks, but 50,000 do not fit its link. Wall clocks give the time, and the result's age bounds their error in a small fleet.
- **Two tests at once** first made the older command report that no host was reached. It now asks its own agent whether it was replaced. A claim of a remote host would let a liar end every test.

Real processes, 40 agents on 4 shared cores: the last host took 923, 926 and 1,030 ms. That is about 100 ms of CPU for each host, presumably mostly the start of a worker and a replica.
