# On Windows, a DLL that was not yet loaded refuted its true alert

- **Found by:** independent model testers at a488f1a (`lazy-dll-filter-not-loaded`).
- **Symptom:** A restart retired the filter, and the same trigger hijacked the service.
- **Cause:** Replicas had only the modules that the live service had loaded, and reported no failed lookups. Checks
  were chosen from a new replica's modules, which lack such a DLL too.
- **Fix:** A refuted script is replayed with breakpoints on the system calls that look up a file. The DLLs that it
  missed join the build, through the mechanism of [Linux](bug-unloaded-library-refutes-alert.md). Checks come from the
  modules of all replays.
- **Cost:** One more replay for each refutation. Loading the copy of a DLL that is named by an absolute path matters
  only where a replica cannot read the original, which Wine cannot show.
- **Limit:** An uploaded DLL joins the build if a refuted script opens it by name.
- **Test:** `test_hosts_that_have_not_loaded_a_dll_get_its_filter_and_keep_it`.
