# The status page showed stale or wrong state

**Found by** model-made tests of 0b923a3e.

**Symptom.** After a rename it listed the former name. A dropped table stayed selected, and a switch of tables kept the former writers. A selection froze its section without a notice. A member that was not checked, and the server itself while it was not ready, looked healthy. Commits that storage denied for one table showed nowhere. The highest batch was called the last one, and errors were raw.

**Cause.** The page identified tables by directory, only ever added to its selector, and had no source for those states.

**Fix.** `status.json` has `table_name`, the server's own readiness, and a refusal with the reason `storage_failure`. The page removes dropped tables, marks paused sections and unchecked members, wraps long names, and explains a rejected token and a stopped server. The manual now says that lags and refusals count from the server's start, and which refusals a client decides itself. Not changed: a stopped sequencer shows only in the metrics, and a sequencer's leases have no writer.

**Cost.** None.

**Test.** `StatusPageTest`, in Chromium.
