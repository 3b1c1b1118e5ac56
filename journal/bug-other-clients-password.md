# An alert held the password of a client that sent no exploit

- **Found by** independent model testers at a488f1a.
- **Symptom.** Without `replica.login`, an administrator logs in and changes the service's state. Another client with
  the same address then reaches the bug. Every host got the administrator's connection, with its password.
- **Cause.** Two clients behind one address look like one client with two connections, and the proof needs both.
- **Tried.** Overwriting the password makes the login fail. Omitting such connections loses the alert for a worm that
  sends the same bytes on two connections.
- **Fix.** A replica accepts the password only if it has it too. So the alert refers to that word of the service's
  arguments, environment or private files, and each receiver inserts its own. A client-named program has no proof with
  such a reference, because any peer can write one.
- **Cost.** A reference reveals the word's length and 8 bits of its hash. An index among the host's words came first, and
  failed on hosts with other words. Hosts with version 0.4.0, and Windows hosts, refute an alert with a reference.
- **Open.** A password stays if it has under 8 bytes or a separator, or if the replica holds it only hashed, encoded or
  in a world-readable file. `replica.login` covers these. The expected failure is
  `test_alert_omits_a_password_that_no_private_file_holds` in `tests/system/test_open_proof_bugs.py`.
- **Test.** `test_alert_refers_to_the_password_of_another_client` in `tests/system/test_proofs.py`.
