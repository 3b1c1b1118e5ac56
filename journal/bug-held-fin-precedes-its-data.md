# A held FIN was released before the last data

Found by a model tester who reviewed the new release code, which caused it.

**Symptom.** With a filter, connections with held requests and a FIN ended 1.3 s after the opening.

**Cause.** Segments were ordered by the end of their payload, and then by its length. Screening dropped the FIN as lying beyond a hole, and the client had to send it again.

**Fix.** The FIN counts towards the end.

**Tests.** `delivers_the_end_of_a_screened_stream_without_its_retransmission`.
