# A busy session log lost an exploit

Found by independent model testers at a488f1a: `busy_log_loses_alert`.

**Symptom.** With a few hundred pooled connections open, a 200 KB exploit raised no alert.

**Cause.** Idle sessions held the log's budget, so the new session was truncated.

**Fix.** The log reduces idle sessions first.

**Tests.** `SessionLogBudgetTest`.
