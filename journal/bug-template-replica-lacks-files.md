# Replicas of an `Accept=yes` template lacked its files and runtime hooks

- **Found by** an independent model tester during the fixes for 0.7.0.
- **Symptom.** `sshd -i` exited without its configuration, and a Python instance raised no script-injection alert.
- **Cause.** Discovery started only the activator. The activator also dropped `LD_PRELOAD`, the hook library waited for a `bind` or `accept` that an instance never makes, and Python's attempt to write its bytecode cache counted as a gap.
- **Fix.** Discovery makes one connection without input, and observes the instance. The activator passes the variable, the library also installs its hooks at the first read of a passed connection, and `__pycache__` is no gap.
- **Cost.** Each discovering start of a template runs one instance.
- **Test.** `tests/system/test_activated_replicas.py`: `test_instance_of_a_template_has_its_files_and_runtime_hooks`.
