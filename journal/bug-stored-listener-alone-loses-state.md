# A service that stores only its listener, and resumes from a file, starts empty

- **Found by:** A model tester at 8c563647. A regression of 39c96a4f: 8f5dee58 holds. 0b26e6f7 fails too. Version 0.4.0 was not run.
- **Symptom:** An adopted unit stores its listener in systemd, and writes its records to a file at SIGTERM. It reads that file only if it gets the
  listener back. After `systemctl restart` it starts empty, in 3 of 3 runs, and its next stop overwrites the file. Without Tocsin it keeps its
  confirmed record. `docs/sandbox.md` states that such a service gets no descriptor, but this breaks V1.
- **Cause:** `restore_stored_listeners` (`src/supervisor/linux/stored_listeners.cpp`) assumes that a store of listeners alone means no state to resume.
- **Attempt:** 966efd5c restored every stored listener, which kept this state. It [left other services without a replica](bug-resumed-service-gets-no-replica.md).
- **Fix:** **Open.**
- **Test:** The scenario `stored_listener_alone_loses_state` is an expected failure.
