# Open: requests that end only a replica time out

Found by a model tester at b78bf57a. Version 0.4.0 has the timeouts too.

**Symptom.** After an alert, 5 benign requests/s time out if each ends a Node.js replica that lacks live data. Status blames a flood of variants.

**Cause.** From reading: each one ends the shared and an isolated replica, goes to the verifier, and counts as an exploit.

**Fix.** None has been tried.

**Test.** Expected failure: `node_replica_exit_fails_clients`.
