# A reset overtook a connection's held input

Found by an independent model tester at 0c3dafc4.

**Symptom.** A client sent 4,000 bytes and closed during a closure. The service never got the request.

**Cause.** The client's kernel answered the acknowledgement of the first released segment with a reset, which passed the open gate before the others.

**Fix.** The firewall queues a reset that lies before the end of the connection's waiting input. Segments no longer expire after 150 s unless memory is short.

**Tests.** `delivers_all_segments_of_a_client_whose_socket_has_gone`.
