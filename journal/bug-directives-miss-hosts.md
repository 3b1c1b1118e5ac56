# Older and second directives arrived late

- **Found by:** independent model testers at a488f1a, and a model tester of the last round
  (`older-directive-misses-other-sites`, `second_directive_ignored_by_peers`).
- **Symptom:** A returning site lacked old directives for minutes, and a second directive within 10 s was ignored.
- **Cause:** Sites never compared their lists. A copy that arrived before the first was installed counted as a forgery.
- **Fix:** A third of the sends between sites are lists of keys, answered within a budget. Copies of a directive that
  was just accepted are skipped.
- **Cost:** Up to 5 kB/s of replies for a site.
- **Test:** `Delivery.returning_site_gets_every_older_directive`,
  `NodeTest.copies_of_a_directive_do_not_make_the_host_ignore_its_sender`.
