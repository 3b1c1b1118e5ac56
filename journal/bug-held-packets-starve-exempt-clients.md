# Held packets left no memory for exempt clients

Found by an independent model tester at 0c3dafc4.

**Symptom.** After 20 s of 200 new clients a second, an exempt client got no answer.

**Cause.** Each retransmission was held too, and screened input shared the 48 MiB with held input.

**Fix.** One copy of each packet is kept, and input that may pass has 8 MiB more. Datagrams that exceed a limit are counted, and status warns.

**Tests.** `keeps_one_copy_of_a_retransmitted_packet`, `serves_an_exempt_client_while_held_input_fills_the_quota`.

**Cost.** Up to 56 MiB for each service.
