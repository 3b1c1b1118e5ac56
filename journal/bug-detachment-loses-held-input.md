# A detachment lost or reordered held input

Found by model testers of the release code; it was a known issue.

**Symptom.** A service that needed over 5 s for its held datagrams lost the rest, and new ones overtook them. A streaming connection's request waited for its retransmission. A client that had closed its socket could lose its last requests.

**Cause.** The loader removed the service from the kernel programs first, and then accepted packet IDs without reading the packets. So it could not renew a header, tell a segment from a datagram, or queue the reset with which a closed client answers the first segment.

**Fix.** The service stays attached while the loader reads its queue as a guard would, and all new input is queued. Leaving it to the guard was rejected: the agent has usually removed the service there, or is down.

**Tests.** `detachment_delivers_a_segment_whose_acknowledgement_has_become_old`, `detachment_delivers_all_segments_of_a_client_whose_socket_has_gone`, `keeps_new_datagrams_behind_those_of_a_detachment`, `paces_a_detachment_for_as_long_as_the_service_reads`.

**Cost.** The loader parses the headers of client packets, with the parser that it already applied to the guard's. A detachment with held input can keep it from other requests for 45 s.
