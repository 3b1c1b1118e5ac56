# A start of the agent omits the filters of a former service name

- **Found by:** A model tester at 0b26e6f7.
- **Symptom:** Three hosts prove one bug as `label`, are renamed to `tags`, and prove a second bug. They get the first name back
  and restart. Each then serves with 1 of its 2 saved filters and no warning, and a variant of the second bug reaches the marker on all
  three. This breaks P3, B5 and filters.md's rule that a renamed service inherits its build's filters. A reload instead of the restart keeps both.
  Version 0.4.0 drops filters at every rename.
- **Cause:** `Agent::start` in `src/agent/agent.cpp` calls `FilterCatalog::load_build` for a service that has any stored proof. That precedes
  `set_configured_services`, so `list_former_names` finds none. When the service reports the same build, `load_build` returns early.
  By reading, a restart in the middle of a first rename's rechecks has the same effect.
- **Fix:** The agent gives each catalog the present and former names before its first load.
- **Test:** `test_start_under_the_first_name_loads_the_filters_of_the_second`.
