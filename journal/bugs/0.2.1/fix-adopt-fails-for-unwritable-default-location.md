# `adopt` failed if the Iceberg catalog's default location was not writable

A model-made test of c2494b1d found it. It is a regression of that commit.

**Symptom.** With a default location on HDFS, `adopt` failed even with `--force`.

**Cause.** The fence table was always created in the default location, and a failed write of its metadata did not count as a refusal.

**Fix.** A permanent failure of that write is a refusal. `adopt` then creates the table in `_tablelog_fence/` under the source's root, and needs `--force` only if that is refused too.

**Test.** `SourceFenceTest.fencesTheSourceIfTheDefaultLocationIsUnwritable` and `needsForceIfNoLocationOfTheFenceIsWritable`.
