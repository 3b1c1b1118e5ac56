# An alert can hold the password of a client that sent no exploit (open)

- **Found by** independent model testers at a488f1a.
- **Symptom.** Without `replica.login`, an administrator logs in and changes the service's state. Another client with
  the same address then reaches the bug. Every host gets the administrator's connection, with its password.
- **Cause.** Two clients behind one address look like one client with two connections, and the proof needs both.
- **Tried.** Overwriting the password: the service refuses the login and never reaches the bug, so the alert would prove
  nothing. Omitting such connections would also lose the alert for a worm that logs in on one connection and attacks on
  another, which sends the same bytes.
- **Remedy.** With `replica.login`, the same scenario gives an alert without the password.
