# Input that arrived during a long release was lost

Found by a model tester who reviewed the new release code.

**Symptom.** 110 to 156 of 1,000 one-shot messages vanished, and 348 of 4,500 datagrams. All were sent after the opening.

**Cause.** The kernel stopped queueing new input soon after the last held packet, while the queue was still long or the socket still full.

**Fix.** The order lasts until the queue is empty and the socket is at most an eighth full. It ends earlier if new input doubles the queue, because the release would then never end.

**Tests.** `keeps_new_connections_behind_a_long_release`, `paces_new_datagrams_until_the_service_has_read_the_released_ones`.
