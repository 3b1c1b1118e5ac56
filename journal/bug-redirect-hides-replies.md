# Behind a port redirect, replies joined no session

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** An exploit that repeats a server's value crashed the service three times without an alert.
- **Cause.** The egress hook follows NAT, so a reply had the public address.
- **Fix.** A reply takes its flow from the socket. For UDP the socket remembers its latest input's destination in each family.
- **Test.** `KernelTranslation.captures_the_replies_of_a_redirected_port`.
- **Cost.** For a wildcard UDP socket that receives at several addresses of a family, the address of a translated reply is a guess.
