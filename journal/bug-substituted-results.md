# Proofs depended on skipped helpers and stubs

- **Found by** independent model testers at a488f1a.
- **Symptom.** One request to a correct service caused a filter.
- **Cause.** A skipped helper always succeeded without output, and a stub approved every name.
- **Fix.** The proof must also hold when helpers fail or print text, and when stubs refuse client bytes. An exploit that needs such a result has no proof.
- **Test.** The original reproductions pass; the project has no regression test yet.
