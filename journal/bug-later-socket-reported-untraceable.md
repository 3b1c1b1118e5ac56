# `service test --recent` reported a later socket's session as untraceable

- **Found by** a model tester at ef5585e7.
- **Symptom.** It printed "Traceable: no" although detection traces such a session.
- **Cause.** Only the form for the first socket can be traced, and the test did not try it.
- **Fix.** It traces that form if the first socket answers as the live service did.
- **Test.** `test_session_of_a_later_socket_with_shared_code_is_traceable`.
