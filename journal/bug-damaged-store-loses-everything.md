# One damaged row discarded the whole store, without a warning

Found by independent model testers at a488f1a: `discarded_store_has_no_warning`, `version_bit_flip_stops_agent`.

**Symptom.** A host served without its filters and looked healthy. A flipped bit of the version kept the agent from starting.

**Cause.** Any damage started an empty store, and only the log said so. Every version from 2 to 255 passed for a later release.

**Fix.** Rows with a right checksum are copied to the new store, disablements included. Status warns while a `damaged-*` file exists. A later format must add the column `store_info.format_version`. Three tests changed: two expected an empty store after damage and now expect exactly the intact rows, and the newer format in the third has that column.

**Tests.** `keeps_filters_and_disablements_when_an_alert_or_the_version_is_damaged`, `test_status_warns_of_damaged_data_and_of_lost_events`.
