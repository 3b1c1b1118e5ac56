# A replay refuted an alert before a timer's signal, or after a listing of `/etc`

- **Found by** the project's own list of known issues at 96f2bbb9.
- **Symptom.** The verdict was `refuted` although the replica had not done what the host would.
- **Cause.** The virtual clock moves no timer that sends a signal, and the start's audit exempted listings of system directories.
- **Fix.** A signal timer that is still armed when the start or the replay ends is a gap, and so is a start's listing of a directory with a data file that replicas lack. `/usr` stays exempt: counting it made every Python service unverifiable.
- **Cost.** A patched service that keeps such a timer armed shows `unverifiable` instead of `not_reproduced`.
- **Test.** `tests/system/test_verdicts.py`: `test_replay_that_lacks_a_resource_refutes_nothing`, cases `start_timer_signal` and `start_system_listing`.
