# A renamed program and a second release of a plug-in ran unchecked

- **Found by** an independent model tester at 0c3dafc4, in two ways.
- **Symptom.** The overflow happened while status showed the filter as covered.
- **Cause.** The kernel program matched an executable only by name. The patcher kept one file and one mapping for each name.
- **Fix.** Executables match by size too, and the proxy's tracer compares headers. A second file of one name gets an alias, and every mapping is patched.
- **Cost.** Another program of exactly that size is held once at each start.
- **Test.** `tests/observer/linux/benign_runs_test.cpp`: `checks_a_renamed_program`, `checks_each_release_of_a_library_that_is_mapped`.
