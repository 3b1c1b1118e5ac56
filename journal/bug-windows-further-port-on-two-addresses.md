# A Windows service with a further port on two addresses did not start

- **Found by:** a model tester at 692dd36, as a regression of 85cfa09.
- **Symptom:** Its second bind failed with `WSAEADDRINUSE`.
- **Cause:** Both sockets were moved to 127.0.0.1.
- **Fix:** Every port now uses the rule of the first: an address that is taken is replaced by one in 127.1.0.0/16.
- **Test:** `test_overflow_behind_a_second_port_is_proved[two-addresses]`.
