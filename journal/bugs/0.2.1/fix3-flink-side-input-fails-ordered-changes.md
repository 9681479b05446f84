# A rebalanced broadcast input failed a job with ordered changes

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** A job that connects keyed changes with broadcast rules failed when a key first changed twice in a checkpoint, if only the rules were rebalanced.

**Cause.** The check that f0682dca added followed every input of the sink's ancestors.

**Fix.** It stops at a broadcast, as at an aggregation.

**Cost.** A changelog that is rebalanced and then broadcast is not checked, unless it is a Tablelog table's.

**Test.** `ChangeOrderTest.upsertsOrderedChangesBesideARebalancedBroadcastInput`.
