# A UDP service cannot bind after it has attached a steering program

Found by a model that fixed [the related bug](bug-reservation-joins-reuseport-group.md). **Open.**

**Symptom.** `bind` fails with `EADDRINUSE` if `SO_ATTACH_REUSEPORT_CBPF` came first.

**Cause.** The kernel lets a socket that already has a group share a port only by `SO_REUSEADDR`, which the port's reservation lacks.

**Not fixed.** Setting that option for the duration of the bind would let another local user take the port in that moment.

**Test.** Expected failure: `test_program_can_be_attached_before_or_after_the_bind[before]`.
