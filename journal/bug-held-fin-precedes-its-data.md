# A held FIN was released before the last data

Found by a model tester who reviewed the new release code, which caused it.

**Symptom.** With a filter, connections with held requests and a FIN ended 1.3 s after the opening.

**Cause.** Segments were ordered by the end of their payload, and then by its length. Screening dropped the FIN as lying beyond a hole, and the client had to send it again.

**Fix.** The FIN counts towards the end.

The known issues kept listing it as not traced. With real agents and twelve connections of four held requests, the last reply now follows the first within 28 ms with a filter and 17 ms without (four runs each, with and without a FIN).

**Tests.** `delivers_the_end_of_a_screened_stream_without_its_retransmission`.
