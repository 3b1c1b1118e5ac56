# A plug-in beside a loaded one refuted its true alert

- **Found by** an independent model tester.
- **Symptom.** A peer that had not yet loaded the plug-in got no filter.
- **Cause.** The replica had the directory with the loaded plug-in only, so a scan of it caused no failed lookup.
- **Fix.** A directory that the replica lists counts as absent if it holds a library of the build.
- **Test.** `test_plugin_beside_a_loaded_one_joins_the_build` in `tests/system/test_proofs.py`.
