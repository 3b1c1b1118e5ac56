# With a filter, a draining service got no more input

Found by an independent model tester at 0c3dafc4.

**Symptom.** A service that closed its listener to finish its connections lost the requests in progress. Apache's `graceful-stop` hung.

**Cause.** The observer reports a stop once no port listens, and the guard held all input of a filtered service without a back end.

**Fix.** The observer leaves the build flag set while a process of the reported server remains. The guard then screens the input of connections that were accepted before the stop, which it tells by `sock_diag`. Later connections still wait for the next start. A first version also compared start times, and failed for a server whose main thread had exited: `/proc` then shows a later thread's.

**Tests.** `screens_the_old_connections_of_a_draining_service_and_holds_new_ones`.

**Cost.** One `sock_diag` query for each packet while a service drains.
