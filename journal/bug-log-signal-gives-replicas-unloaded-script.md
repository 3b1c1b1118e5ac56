# Replicas had files that the service had not read

- **Found by** an independent model tester at 0c3dafc4, for the signal; the project's own list of known issues at 0c3dafc4, for the other two cases.
- **Symptom.** After a `SIGUSR1` that only reopened a log, replicas ran a fixed script that the service had not loaded, so 3 of 3 injections ran without an alert. A reload through a control socket, and an edit before the adoption, gave the opposite difference.
- **Cause.** The observer took a signal for a read of every changed file, and nothing else for a read.
- **Fix.** `ReadWatch` reports which files the service opens; see [the decision](reload-detection.md), which also has two regressions of the first version. An edit before the adoption counts as a substitute until the file is read.
- **Cost.** One fanotify group for each service with scripts or configuration. A host whose configuration was edited and reloaded before the adoption refutes nothing until the next reload.
- **Test.** `tests/observer/linux/reload_test.cpp`.
