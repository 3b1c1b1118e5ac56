# After a graceful exit, held clients reach another address's socket

- **Found by** a model tester at 1a22977.
- **Symptom.** 30 of 30 public clients got the administration socket.
- **Cause.** The next run waited for as many routes as the previous one had reported last, which was none.
- **Fix.** It waits for as many as that run ever had.
- **Test.** `test_held_client_gets_its_own_socket_after_a_graceful_exit`.
