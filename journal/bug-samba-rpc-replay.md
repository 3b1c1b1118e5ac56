# A replay corrupted the request after an RPC of Samba

- **Found by** a model that followed the installation manual.
- **Symptom.** After `smbclient -L`, the replica did not answer the CLOSE request, and `service test --recent` failed.
- **Cause.** The slower replica answers asynchronously, with an ID where the live header has zeros, and zeros where it
  has the tree ID. Both differences became bindings: one replaced every run of zeros, the other the tree ID.
- **Fix.** If only one reply has an interim message, a difference in the header that starts with zeros is no value.
- **Test.** `takes_no_value_from_the_header_fields_of_an_asynchronous_reply`, and `test_rpc_over_a_named_pipe_replays`,
  which failed in 4 of 4 runs before.
