# The sink committed into a replaced column

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A column was dropped and added again while a micro-batch ran. The micro-batch committed, and its values read as null.

**Cause.** The sink checked a head that it had requested before the tasks ran.

**Fix.** The sink's rule is the `DefinitionCheck` of its commit, which the log enforces atomically. The read of the head is gone.

**Test.** `StreamingTest.failsWhenSinkColumnIsReplacedDuringMicroBatch` and `continuesAfterCompatibleChangeDuringMicroBatch`.
