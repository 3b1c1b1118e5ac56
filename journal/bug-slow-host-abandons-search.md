# A slow host gave up the search for a crash

- **Found by:** CI under CPU steal. An independent model traced it.
- **Symptom:** An exploit behind many answered sessions gave no alert on a busy host, and did on an idle one.
- **Cause:** The search dropped the rest of the log after 3 s of wall time. A first fix added a minimum of 256 candidates, which only moved the limit.
- **Fix:** Both limits are gone. The guard's report bounds the work, at 16 MiB and 1,024 answered sessions, and a new event still replaces a search that has found nothing.
- **Not chosen:** Stopping once a session has reproduced a plain crash. An attacker could hide an exploit behind one.
- **Cost:** A plain crash of a busy service now replays every reported session once. That was not timed.
- **Test:** `CrashMonitor.searches_the_whole_log_although_the_agent_stalls`, which found nothing before the fix.
