# A lost baseline and checkpoint lose the table

Found by model-made directed tests of 9b1592aa.

- **Symptom.** Every command failed, although all log objects and data files existed.
- **Cause.** Redaction leaves the descriptions of old files only in the baseline and the checkpoints. A lost baseline was noticed only by a requested full sweep.
- **Fix.** Every pass checks the baseline and [repairs it](operator-full-sweep-keeps-damaged-baseline.md), so that a later loss of the checkpoint costs only time. Cost: two requests for each pass.
- **Test.** `ErasureTest.repairsTheBaselineOfARetainedVersionInADefaultPass`

## The loss of both before a pass

This was first judged unfixable, because the log's digests seemed to need each file's exact description, and a Java writer chooses its own statistics. But a description may omit its statistics and carry the content hash, which a redacted object keeps.
So `repair` needs only the partition values, which the footer shows. It keeps the footer's statistics if they reproduce the hash, and finds imported files by that hash.

- A new baseline needs a lease, and a lease needs a table that loads. Writing the log objects without the commit loop would have repeated its rules. Instead, an engine starts from an unpublished baseline, and publishes a checkpoint and a baseline in the usual way.
- The lost objects cannot be written again byte for byte, because their keys are random and only the lost manifest had them.
- Keeping the descriptions in the log would break erasure, since an object is redacted once. A further copy would need a prefix in which cleanup may delete, so a backup of only `log/` and `data/` would lack it too.
- A lost staged list cannot be replaced, because no other object has its files' row ids and vectors.

`TableRepairTest` covers these cases, and an interruption at each write.
