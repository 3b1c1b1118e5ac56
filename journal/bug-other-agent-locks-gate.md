# A moved data directory, or one run as root, keeps a gate closed for good

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** The next agent could not attach, the old attachment held every client, and `--undo` reported success.
- **Cause.** The attachment belonged to the data directory's path and to the user.
- **Fix.** Any authorised client takes over an attachment whose agent has disconnected. The configuration's path also identifies an agent, and `--undo` detaches by unit and reports a failure.
- **Test.** `test_next_agent_takes_the_attachment_over`, `test_undo_releases_the_attachment_of_another_agent`.
- **Cost.** A change of user restarts the observer. The request DETACH_OTHERS has a new number, so a loader of 0.6.0 refuses it.
