# `verify` misses a replaced Delta fence in an expired log (open)

- **Found by** a model's reading of [an earlier fix](../0.2.1/lead-verify-misses-fence-of-earlier-adoption.md).
- **Symptom.** A Delta writer without conditional writes replaces the fence, and goes on until the source's first and adopted commits have expired. `verify` passes, although the table lacks that writer's rows. A rerun of `adopt` warns that the fence is gone.
- **Cause.** Only those two commits distinguish the source from a later Delta table at its root.
- **Options, neither built.** Reporting every log beside the owner marker [blames a later table](../0.2.1/fix-verify-blames-later-delta-table.md). The source's id is in its Parquet checkpoint, which `core` cannot read.
- **Test.** `SourceFenceTest.reportsAReplacedFenceAfterTheAdoptedCommitHasExpired` is the expected failure.
