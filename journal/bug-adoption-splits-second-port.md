# Adoption failed for two address families on a second port

- **Found by** an independent model tester at 257a65a.
- **Symptom.** Mosquitto on 127.0.0.1 and ::1 with two ports never became ready, and was down while `adopt` waited.
- **Cause.** Each address of a further port got its own `backend_port`, but all binds of that port go to the first.
- **Fix.** The addresses of one port share a `backend_port`.
- **Test.** `test_two_address_families_share_a_second_port`.
