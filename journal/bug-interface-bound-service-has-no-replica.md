# A service that names its interface got no replica

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** dnsmasq with `interface=` and `bind-interfaces` exited in each replica.
- **Cause.** A replica's network has only loopback.
- **Fix.** After a failed start, loopback gets the host's interface names that the command or a file mentions, as alternative names and as address labels. A dummy interface would need a kernel module, and replays would not arrive through it.
- **Cost.** One more start while such a build is recorded.
- **Test.** `tests/observer/linux/observer_test.cpp`: `replica_has_the_interface_that_the_service_names`.
