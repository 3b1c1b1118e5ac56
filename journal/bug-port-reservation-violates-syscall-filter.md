# The port reservation violates the unit's syscall filter

- **Found by** an independent model tester at 257a65a.
- **Symptom.** In a unit that denies `@chown` and whose server drops root, the supervisor died of SIGSYS.
- **Cause.** It called `fchown` or `setfsuid` to give the reservation to the server's user.
- **Fix.** Under a seccomp filter, a child process makes each such call first. The supervisor uses `fchown`, `setfsuid`
  or `setresuid`, whichever is allowed. With none of them it gives up the reservation, and only the service's own socket
  holds the port.
- **Test.** `test_server_changes_its_user_in_a_unit_that_denies_privileged_calls`.
