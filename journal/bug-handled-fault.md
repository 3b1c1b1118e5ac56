# A handled fault hid a later overflow

- **Found by** independent model testers at a488f1a.
- **Symptom.** Crashes gave no filter.
- **Cause.** The replay reported the earlier, harmless fault.
- **Fix.** It prefers the fault that shows damage.
- **Test.** The original reproductions pass; the project has no regression test yet.
