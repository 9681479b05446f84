# An append wrote pages that a small heap could not rewrite

Model-made directed tests of 9b1592aa found it.

**Symptom.** A purge with 512 MiB failed on a file of 2.7 MB that `append` had written.

**Cause.** DuckDB's pages reach 100 MB, and a reader holds a whole page of each column.

**Fix.** `COPY` limits data and dictionary pages to 1 MiB. DuckDB ends a page inside a list or a map only once in 2,048 rows, so such a page can exceed the limit by that many rows. Committed and imported files keep their pages.

**Test.** `WrittenPageTest.appendsParquetInSmallPagesWithChecksums`.
