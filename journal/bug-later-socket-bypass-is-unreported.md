# A variant that passes its filter on a port's later socket is not reported

- **Found by:** A model tester at 8c563647. A regression of cbcfb2a3: 0b26e6f7 and 0.4.0 report the bypass, as does 8c563647 with that commit reverted.
- **Symptom:** Two sockets of a port share a hijacked call. After its alert, 40 of 40 requests to the second socket replace the pointer with another valid target, and run it.
  With `shadow_share = 1.0` all 40 are replayed, but the host logs no `filter_bypassed` and status has no warning. The same requests to the first socket are reported. This breaks P9.
- **Cause:** Only a trace shows a hijack that does not crash, and only the first socket's form of a session is traced. `confirm_on_own_socket` in `src/detector/detector.cpp`
  replays the session's own form, which is refuted, and so discards the true match.
- **Fix:** That commit is undone.
- **Test:** Only the tester's script, which holds again.
