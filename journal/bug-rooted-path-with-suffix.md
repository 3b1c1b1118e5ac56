# A client's path between "/" and a suffix gave no alert

- **Found by** a model tester at 8a728990. b78bf57a does not have it.
- **Symptom.** A client ran a script in any directory through `"/%s.sh"` or `"/%s/run"`.
- **Cause.** [An earlier fix](bug-fixed-suffix-false-alert.md) took any prefix and suffix to confine the name.
- **Fix.** The prefix "/" does not if the client's part holds a slash.
- **Test.** `test_path_between_the_root_and_a_fixed_suffix_is_proved` in `tests/system/test_helper_proofs.py`.
