# The network stopped before a `command` service had saved

- **Found by:** a model tester at 1f8ab00b. 9eefd57f caused it.
- **Symptom:** At shutdown, a flush to a back end failed with ENETUNREACH.
- **Cause:** The agent and guard followed three named network managers, and no other unit with `Before=network.target`.
- **Fix:** Both have `After=network.target` again. So `adopt` [refuses](bug-adoption-creates-ordering-cycle.md) a unit that
  precedes that target.
- **Test:** `tests/system/test_shutdown_order.py`.
