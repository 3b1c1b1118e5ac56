# A daemon that uses an old version of capget gets no replica

- **Found by:** A model tester at 5ed593d4. A regression of de92839f; 0.4.0 has it too.
- **Symptom:** The daemon cannot change its groups in a replica, and gets no filter. Status warns.
  One that requires empty capabilities after `setuid` failed in every version.
- **Cause:** Only version 3 of `capget` was emulated, so writing the sets back dropped `CAP_SETGID`. Other capabilities
  stayed visible after the task had dropped them.
- **Fix:** All three versions are emulated, and one mask records every dropped capability.
- **Test:** `DaemonTest.every_version_of_capget_shows_the_capabilities_that_remain`.
