# Any local user could bind a service's private port

- **Found by** independent model testers at a488f1a.
- **Symptom.** Another user answered all clients of a UDP service on port 53, and kept a crashed TCP service from
  restarting.
- **Cause.** The reservation and the service's socket had `SO_REUSEADDR`, which admits every user.
- **Fix.** `PortReservations` holds each private endpoint, also a fixed or extra one, with `SO_REUSEPORT` alone. That
  requires equal owners (socket(7)); the reservation's owner follows the service's socket.
- **Regression.** memcached's unit lacks `CAP_CHOWN`, so its bind failed (`tests/system/test_daemons.py`). Such a
  supervisor now makes the reservation again as the service's user, once.
- **Second fix.** Without an agent, the guard forwarded clients to the next owner of an ended supervisor's port. The
  build flag now records that end, as a robust futex even after SIGKILL, and the guard then connects nobody, in any mode
  (`test_guard_forwards_nothing_to_a_later_owner_of_the_private_port`). This misses a supervisor whose build changed
  during the agent's absence, in observe mode.
- **Open.** Nothing holds a fixed `backend` port while no supervisor runs. The service's bind then fails.
  Linux reserves an unprivileged port only through a bound socket, so none can cover the time before the agent starts, and a
  service without Tocsin has the same exposure.
  Attempt: the agent held the port until a supervisor connected. The test passed, but another user who called `bind` in a loop took the
  port during the handover in 5 of 5 runs, and the service could no longer bind it without Tocsin. It was undone.
  Expected failure: `test_other_user_cannot_take_a_fixed_backend_port`.
- **Test.** `tests/system/test_local_access.py`: `test_other_user_cannot_bind_the_private_port`.
