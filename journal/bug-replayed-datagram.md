# A replayed datagram counted as the peer's

- **Found by:** independent model testers at a488f1a (`replayed_datagram_hides_host`).
- **Symptom:** An outsider used up a host's query budget, and got copies of its datagrams.
- **Cause:** Nonces were not checked.
- **Fix:** `ReplayWindow` keeps each sender's recent nonces. A datagram from before the receiver's start is still
  accepted once.
- **Cost:** About 200 bytes for each sender. A datagram that 32 later ones overtake is dropped.
- **Test:** `DatagramTest.accepts_reordered_datagrams_once`.
