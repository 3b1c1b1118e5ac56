# The request after an RPC of Samba fails to replay (open)

- **Found by** a model that followed the installation manual.
- **Symptom.** After `smbclient -L`, the replica does not answer the CLOSE request, and `service test --recent` fails.
- **Cause.** An earlier analysis found a wrong binding, which changes the request's first byte.
- **Tried.** 1ca7844 aligns binary replies at their final message. The failure still occurs.
- **Test.** `test_rpc_over_a_named_pipe_replays` is an expected failure in the runs that show it.
