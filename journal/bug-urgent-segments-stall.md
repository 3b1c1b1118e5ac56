# Urgent segments stalled their connection, or escaped screening

Found by model testers; both were known issues.

**Symptom.** While a bug had no execution filter, a connection with an urgent byte stalled. With one, `TRIG-GER` with an urgent `-` passed screening and reached the service as `TRIGGER`.

**Cause.** The guard did not know whether TCP would remove the byte.

**Fix.** The loader's query reports `SO_OOBINLINE` and the service's read position, and `ScreenedStream` removes what TCP removes. A client could still make the two differ in three ways, so the guard prevents each:

| Way | Answer |
|---|---|
| A pointer ahead of its segment, or at a byte that has been screened | The pointer is cleared. |
| TCP discards the urgent segment, and a copy lacks the pointer | The copy is dropped. |
| A second pointer returns the first byte to the stream | It is dropped until the service has read up to that byte. |

Screening both readings was rejected: each urgent byte doubles them. Clearing every pointer gives the service a byte that it never expects.
The first version waited 5 s after each urgent byte, because the socket counts it as unread.

**Tests.** `KernelUrgentData`.

**Cost.** A service that does not read gets no `SIGURG` while its window is closed. The byte itself runs in no replica.
