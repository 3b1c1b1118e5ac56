# `./test` failed on a clean Debian 12

- **Found by:** Following the README as an ordinary user on a new `debootstrap` root, at dc084b05.
- **Symptom:** Twelve tests timed out, because the Node.js toy did not start. Five drills failed with a clear message,
  because only root could open `/dev/net/tun` there.
- **Cause:** The toy's binding is built only if `node_api.h` exists. Debian ships that in `libnode-dev`, which no
  package list named; the development machine had another vendor's Node.js.
- **Fix:** `scripts/install-dependencies` installs that package unless the header exists. An ordinary user without the
  device skips those drills.
- **Test:** `tests/system/test_replica_fidelity.py` on that root.
