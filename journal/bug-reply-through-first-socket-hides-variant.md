# Variants passed screening if a UDP service replied through its first socket

- **Found by** a model tester at ef5585e7.
- **Symptom.** Each variant that repeated a token to the second socket cost a restart. Version 0.4.0 blocked them.
- **Cause.** The client socket was connected to the replica's second socket, so the kernel dropped the reply with the
  token.
- **Fix.** Screening and replays use an unconnected socket (`ReplyPortTracker`) for a later UDP socket.
- **Test.** `test_replica_can_reply_through_its_first_udp_socket`.
