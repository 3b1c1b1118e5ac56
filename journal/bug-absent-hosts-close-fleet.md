# A roster that added many absent hosts closed the fleet

- **Found by:** an independent model tester.
- **Symptom:** Two minutes after such a roster, or at once after a restart, every host closed.
- **Cause:** The previous witnesses counted for a fixed time and only in memory, whether or not the new ones had ever
  answered.
- **Fix:** The two minutes start with the new committee's first quorum. The last committee that gave one is saved in the
  file `witnesses`, and a start with a newer roster hands over from it. Status warns meanwhile.
- **Cost:** Hosts that have never heard a quorum of the new roster judge a partition by the previous one, like hosts
  that missed the roster. The added hosts stay closed until the new roster has a quorum.
- **Test:** `test_roster_that_adds_many_absent_hosts_closes_no_host`,
  `hosts_that_a_roster_adds_count_once_they_have_given_a_quorum`.
