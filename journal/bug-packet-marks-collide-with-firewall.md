# Tocsin's packet marks collided with the host's firewall

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** With `meta mark set ct mark`, a closed gate held `ExecStop=` and the service lost its records. A rule on one mark bit dropped `ExecReload=` after every second adoption. A screened packet lost its mark.
- **Cause.** Own packets and verdicts were tagged with 32 random bits in the mark.
- **Fix.** The tags are in the packet's priority.
- **Test.** `KernelOwnership.serves_its_own_clients_whatever_the_firewall_does_with_marks`, `keeps_the_firewall_mark_of_a_screened_packet`.
- **Cost.** Before Linux 5.18 a verdict still replaces the mark. A rule that sets the priority of loopback packets would now have the old effect.
