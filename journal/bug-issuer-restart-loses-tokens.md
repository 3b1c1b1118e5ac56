# A restart after two rosters deleted the issuer's tokens

- **Found by:** an independent model tester at 14498a48.
- **Symptom:** Two `issuer authorise` within a minute and a clean restart emptied the token list.
- **Cause:** The registry was saved once a minute, so the saved one was two versions behind, as if another issuer had served.
- **Fix:** It is saved with each new version, and at a stop.
- **Test:** `test_issuer_keeps_its_tokens_through_two_rosters_and_a_restart`
- **Cost and limits:** An issuer that never sees a version still voids its tokens: that version may have revoked it.
