# log-stale-follower-misses-baseline

- **Found by:** The long simulation, with seeds 4011222, 4032250, 4058784 and 4079315 at commit 94b8e3a6.
- **Symptom:** A request to a process with an old state failed with "Log object ... is redacted", although a baseline covered that object.
- **Cause:** A replay is retried only if a known baseline explains its failure. The process knew the head's sequence without having read any object that names the baseline, and the search for the head reads only later keys.
- **Fix:** The retry reads the head.
- **Cost:** At most one read, after a failed replay.
- **Test:** `BaselineRetryTest`. The four seeds pass with the fix on the commit where they failed.
