# A program that is checked first gives no alert

- **Found by** independent model testers at a488f1a.
- **Symptom.** Client-chosen programs run without an alert after `access` or `stat`.
- **Cause.** Neither the program nor a random token exists in a replica.
- **Fix.** Open; none was attempted.
- **Test.** None.
