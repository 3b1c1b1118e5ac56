# `policy apply` was quadratic in the named hosts

- **Found by:** an independent model tester at 14498a48.
- **Symptom:** With 40,000 hosts and 15,000 names in a stage it took 2.0 to 2.5 s of the agent's CPU time.
- **Cause:** Each host was searched in an unsorted list.
- **Fix:** The parser sorts the lists, and the search is binary.
- **Test:** `names_of_a_stage_are_sorted_for_the_search`
- **Cost and limits:** The time is still the product of the hosts and the stages.
