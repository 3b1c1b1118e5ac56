# An expired host does not return to another issuer (open)

- **Found by:** an independent model tester at 14498a48.
- **Symptom:** A host that had expired before the operator moved the issuer stayed closed, and nothing said why.
- **Cause:** Only the issuer's registry tells an expired key from a removed one, and the host knows only the former issuer.
- **Done:** A host without a lease, a peer or an answer from its issuer warns, and names `tocsin join`. It still does not return by itself.
- **Rejected, without building them:** If the host's old roster counted as proof, a removed host would return too. If the former issuer vouched for it, that key could admit hosts after its grant has ended, and a dead issuer could not help.
- **Left to try:** List the expired keys in the supplement, and let `issuer authorise` sign them into the next grant. That changes both formats and the deltas, and the host needs a referral to the new issuer.
- **Tests:** `test_expired_host_is_told_to_join_the_new_issuer`; `test_expired_host_returns_by_itself_to_the_new_issuer` is expected to fail.
