# Replicas granted more than the live service

- **Found by** independent model testers at a488f1a.
- **Symptom.** A session that was refused for its password, address or file permissions gave every host a filter, with stock PostgreSQL too.
- **Cause.** Replicas skip or replace logins, see 127.0.0.1 and only emulate `setuid`.
- **Fix.** `proof_assumptions.cpp` repeats or rejects the proof of a client-named program, and an origin drops a session that the live service refused. The PostgreSQL seed has no privileged login role.
- **Test.** `test_alert_that_needs_a_privilege_of_replicas_is_refuted` and `test_file_permissions_count_after_a_change_of_user` and `test_failed_login_raises_no_alert_through_the_replica_login` in `tests/system/test_proofs.py`.
- **Audit.** By reading, only the PostgreSQL seed opened a way to run programs. Tomcat's seed has no users, and
  OpenSSH's only host keys. Samba's sample share can be more writable than the live one, and etcd's replica has no
  accounts; neither runs a program for that. Services that see client addresses get the proof with a remote one.
  `service adopt` writes no seed, login or stub, and with `--allow` the live service sees 127.0.0.1 too.
