# A peer ignored a directive that closely followed another

- **Found by:** an independent model tester.
- **Symptom:** After 3 of 7 restarts of a host, a new directive from another site reached it 10 s late.
- **Cause:** A sender was ignored for 10 s after a directive that changed nothing. A second list excused copies, but
  missed those that the agent had just loaded or issued, and was cleared every 10 s.
- **Fix:** The agent answers whether it has the directive, so no copy counts against its sender. The second list is
  gone.
- **Test:** `test_restarted_host_does_not_ignore_the_sender_of_a_directive_that_it_had`.
