# The cache of a renamed sink stayed old

**Found by** model-made tests of 0b923a3e.

**Symptom.** Queries of the cached table omitted all micro-batches after the rename.

**Cause.** The sink refreshed only the name with which it started.

**Fix.** It also refreshes the name in a snapshot that includes its commit.

**Cost.** With servers, one more request for each micro-batch, which they answer from memory.

**Test.** `RenamedTableTest.refreshesTheCacheOfARenamedSink`.
