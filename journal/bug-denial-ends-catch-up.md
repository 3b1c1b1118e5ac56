# A witness denied a claim that it held, and the denial was kept

- **Found by:** independent model testers at a488f1a (`unstored_variant_hides_claim`).
- **Symptom:** The host opened without the filter and never got it.
- **Cause:** The witness drew one record of the claim, which could be a variant that was never stored. The requester
  kept the answer until its next build or roster.
- **Fix:** The witness falls back to its other records. A denial counts only when repeated, and for one closure or 15 s.
- **Cost:** Up to 64 store lookups for a request, and two requests for each variant that is really gone.
- **Test:** `OpeningRule.witness_with_unstored_variants_delivers_the_stored_one`.
