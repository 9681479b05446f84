# A merge of wide rows exhausted the heap

Model-made directed tests of 9b1592aa found it.

**Symptom.** 400,000 rows of 1,000 bytes failed with a heap of 1 GiB.

**Cause.** The source's temporary Parquet file had pages of up to 100 MB, and each thread held one three times.

**Fix.** That file has the [page limits](known-k27-large-pages-block-purge.md) of a data file. So has the file with the new values of an update.

**Test.** `WrittenPageTest.stagesMergeSourceInSmallPages`.
