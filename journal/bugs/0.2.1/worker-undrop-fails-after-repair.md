# `undrop` failed after a repair

**Found by** model-made tests of 0b923a3e.

**Symptom.** With a file that had no statistics, it reported that the table was dropped.

**Cause.** The commit looked those statistics up through a session that has no incarnation.

**Fix.** An undrop skips the lookup, because its scan has asked for all statistics.

**Cost.** None.

**Test.** `TableRepairTest.undropsATableWhoseRepairLeftAFileWithoutStatistics`.
