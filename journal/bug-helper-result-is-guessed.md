# The result of an unlisted helper was a guess

- **Found by** model testers at 1a22977c and 0ed5287a.
- **Symptom.** A hostile host got a filter for an overflow that `system("false")` prevents. An exploit that passes `grep`, or a client-named
  program behind `mkdir -p`, gave no alert; version 0.4.0 proved both.
- **Cause.** Replicas skipped the helper, and rules guessed whether its result mattered.
- **Fix.** One more replay runs the system's program from copies, and observes each syscall. Its result decides unless it has used something that may differ on the host.
- **Cost.** Each such replay needs a new replica. Checks behind `sh` and `grep` took 40 to 150 ms on a busy machine. Workers mount the system's program directories.
- **Open.** The old rules remain on Windows, and for a helper that is a script, lies outside the system's directories, or needs data or the network. Running
  such a helper proves nothing: `! grep -q "$NAME" denied` succeeds in a replica only because the file is absent.
- **Test.** `tests/system/test_helper_proofs.py`.
