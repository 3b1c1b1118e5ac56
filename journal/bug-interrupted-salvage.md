# A failure during the salvage of a damaged store lost its intact records

- **Found by** an independent model tester at fde8cb0 (`interrupted_salvage_loses_filters`).
- **Symptom.** After damage on a full disk, the next start had no filter.
- **Cause.** The records were only in memory between the rename and their commit.
- **Fix.** The damaged file is `damaged-store-pending.db` until they are committed, and every start salvages that file.
- **Test.** `tests/store/store_test.cpp`: `completes_an_interrupted_salvage`.
