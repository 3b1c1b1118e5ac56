# The hold after a start let the service accept connections

Found by an independent model tester at 14498a48.

**Symptom.** After an alert, a service was restarted into a new build. It accepted 20 connections and closed them as idle while their messages waited, so all were lost.

**Cause.** That hold passed SYNs, so that a stopped service refuses connections.

**Fix.** The firewall queues the SYN if its socket look-up finds a listener, and the guard holds it on the same condition. The socket hook does not enforce this, because a SYN is no input.

**Tests.** `test_rollback_waits_for_a_refuted_alert`, which had expected the handshake.

**Cost.** A probe that only connects now waits until the build is recorded. If the listener goes, a waiting client is refused at its next retransmission.
