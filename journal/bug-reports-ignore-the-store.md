# Reports disagreed with the store

Found by independent model testers at a488f1a: `fleet-report-calls-protected-hosts-unprotected`, `report-misstates-changed-builds`, `report_picks_older_bug_after_rebuild`, `filter-count-includes-disabled`.

**Symptom.** Protected hosts were `unprotected` after an upgrade or a crash, a rolled-back host was `patched`, a disabled filter counted as protection, and a rebuild made an older bug the newest.

**Cause.** Reports knew only events. A rollback logged none, the history is saved 5 s late, `filter_saved` implied enforcement, and each filter ID was dated by itself.

**Fix.** A self report completes the history from the catalogs. A rollback logs `filter_restored`, and it and `filter_saved` say whether the filter is disabled. A filter is dated by the first proof of its alerts. `filter_count` omits disabled filters, as the manual says.

**Tests.** `tests/system/test_fleet_reports.py`, `omits_an_older_bug_that_a_later_build_has_proved_again`.
