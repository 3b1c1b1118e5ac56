# A UDP service cannot bind after it has attached a steering program

Found by a model that fixed [the related bug](bug-reservation-joins-reuseport-group.md).

**Symptom.** `bind` fails with `EADDRINUSE` if `SO_ATTACH_REUSEPORT_CBPF` came first.

**Cause.** The kernel lets a socket that already has a group share a port only by `SO_REUSEADDR`, which the port's reservation lacks.

**Fix.** The supervisor validates and keeps the program of an unbound UDP socket, and attaches it at the bind (`SteeringPrograms`).
Setting `SO_REUSEADDR` for the duration of the bind was rejected: another local user could take the port in that moment.

**Test.** `test_program_can_be_attached_before_or_after_the_bind`, `test_program_from_before_the_bind_steers_datagrams`.
