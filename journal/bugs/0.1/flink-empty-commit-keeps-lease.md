# flink-empty-commit-keeps-lease

- **Found by:** A model developer, in an attempt to fix `flink-filtered-first-partition-doubles-rows`.
- **Symptom:** After `register job`, the table had an unused lease without the job's id for as long as the task ran. No row was affected.
- **Cause:** The commit was an append, whose shared lease is renewed until the catalog closes. `change writer id` was one too.
- **Fix:** Both are transactions that read nothing, whose lease ends with them.
- **Cost:** Each such commit opens its own lease.
- **Test:** Its test was removed with the commit `register job`, which [one default stream](../../decisions/stream-identity.md) has made unnecessary.
