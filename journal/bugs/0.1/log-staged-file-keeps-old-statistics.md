# A file that was added again kept its staged statistics

**Found by** a model tester.

**Symptom.** After `stageFiles()`, a cancelled file was added with other statistics, and the log got the first ones.

**Cause.** The staged and the cached descriptions were matched by identity, which excludes statistics.

**Fix.** They are reused only if the content hash is equal too.

**Cost.** None.

**Test.** `OmittedStatisticsTest.logsTheLastStatisticsOfAFileThatIsAddedAgainAfterStaging`.
