# A fence blocked erasure silently

Found by model-made tests of 0b923a3e. After `promote`, deleted rows stayed in the source's files, while `maintain` reported no backlog and `purge` no delay.

**Cause.** The log refuses a fenced table's commits with `TABLE_DROPPED`, and both took that for a drop.

**Fix.** The backlog has the delay `FENCED_TABLE`, whose remedy is `drop`. A purge rewrites nothing and exits with 1. After a refusal, a worker reads that backlog, stops copying, keeps its figures and fails with the delay.

**Cost.** `tablelog_erasure_delays` counts each fenced table until it is dropped. Each worker process still copies one batch in vain.

**Test.** `ErasureCoverageTest`.
