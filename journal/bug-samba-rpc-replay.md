# A replay corrupted the request after an RPC of Samba

- **Found by** a model that followed the installation manual.
- **Symptom.** After `smbclient -L`, the replica did not answer the CLOSE request, and `service test --recent` failed.
- **Cause.** The slower replica answers asynchronously, with an ID where the live header has zeros, and zeros where it
  has the tree ID. Both differences became bindings: one replaced every run of zeros, the other the tree ID.
- **Fix.** If only one reply has an interim message, a difference in the header that starts with zeros is no value.
- **Test.** `takes_no_value_from_the_header_fields_of_an_asynchronous_reply`, and `test_rpc_over_a_named_pipe_replays`,
  which failed in 4 of 4 runs before.
- **Second symptom.** The system test failed in two loaded runs of the whole suite: the replica's CLOSE had the tree ID 0.
  Forty runs of that test alone did not repeat it.
- **Probable cause,** by reading. An interim message is recognised only before a result of the live one's length. Otherwise its
  header is compared with the live header, which binds the tree ID to zeros.
- **Second fix.** In replies of different lengths, four zeros of the replica supersede no handle that an earlier reply has bound.
  `keeps_a_handle_that_the_header_of_an_unrecognised_interim_message_lacks` failed before.
