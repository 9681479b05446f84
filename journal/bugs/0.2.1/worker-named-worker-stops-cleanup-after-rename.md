# `maintain TABLE` stopped cleaning a renamed table

Found by model-made tests of 0b923a3e. A deleted row was still stored 12 days after its deadline.

**Cause.** Rewrites used the opened table, while each cleanup resolved the name again and ignored its absence.

**Fix.** Both tasks address a directory. The worker resolves its name once in each interval, and maintains every directory that it has referred to, and those of dropped tables with that name.

**Cost.** One lookup in each interval.

**Test.** The two `namedWorker` tests of `ErasureCoverageTest`.
