# Requests that end only a replica timed out

Found by a model tester at b78bf57a. Version 0.4.0 has the timeouts too.

**Symptom.** After an alert, 5 benign requests/s time out if each ends a Node.js replica that lacks live data. Status blames a flood of variants.

**Cause.** In a trace, the first exit counts as an exploit, so the later requests are probable exploits and never skip screening. Each ends an isolated replica, which takes 0.45 s to replace, and then waits for the verifier, which is slower still.

**Attempt.** In one build, a crash without a hit counted as no exploit while every bug was covered. Once the verifier had passed one, each further crash counted as an overload. One of 150 requests still timed out. It was not kept: any client could then start skipping with a request that crashes a replica. To keep up, such input would have to pass without any run, which `skip_screening = "never"` and an attack both exclude.

**Since 0.7.0** no request is ranked by its content, so these skip screening like any backlog. The script `node_replica_exit_fails_clients` held at 14498a48, and later at four times its rate, in one run each.
By reading, they still time out with `skip_screening = "never"`, from an attacker's address, or while a bug has no execution filter.
