# A Type=forking unit whose launcher sends MAINPID= never starts

- **Found by** a model tester at d39afa2. A regression against 0.4.0.
- **Symptom.** Its start timed out.
- **Cause.** The supervisor withheld `READY=1` after any `MAINPID=`.
- **Fix.** `adopt` records the type as `TOCSIN_FORKING=1`. An older drop-in file of such a unit needs that line.
- **Test.** `test_forking_unit_is_ready_although_its_launcher_names_the_main_process`.
