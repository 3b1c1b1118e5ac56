# A peer ignored a directive that closely followed another

- **Found by:** an independent model tester.
- **Symptom:** A directive arrived up to 10 s late. The tester's script was lost, so the cause comes from reading the
  code.
- **Cause:** A sender was ignored for 10 s after a directive that changed nothing. A second list excused copies, but
  missed those that the agent had just loaded or issued, and was cleared every 10 s.
- **Fix:** The agent answers whether it has the directive, so no copy counts against its sender. The second list is
  gone.
- **Test:** `copies_of_a_directive_do_not_make_the_host_ignore_its_sender`.
