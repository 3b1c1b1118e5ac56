# Benign input of a later socket is reported as a filter bypass

- **Found by:** A model tester at 48b65cd6. 0b26e6f7 has it too. Version 0.4.0 does not serve the scenario's first request.
- **Symptom:** Only a port's first socket has a bug. After its alert, clients send 2,000 records of 110 bytes to the second socket, which
  serves them all. The host logs `filter_bypassed` with a benign client, and status says that a variant passed its filter. Nothing
  crashed, and `execution_hit_count` is 0. With a similar load of 3,000 sessions, `screening_count` rose from 3,000 to about 5,900. This breaks P9.
- **Cause:** A shadow replay tries the session's form for the first socket first, and its match with a known bug counted as a live hit.
- **Attempt:** cbcfb2a3 reported a match only if the session's own socket reached a known bug too. That [hid true bypasses](bug-later-socket-bypass-is-unreported.md), so it was undone.
- **Fix:** **Open.** It needs tracing on a later socket.
- **Test:** The scenario `other_socket_reported_as_bypass` is an expected failure.
