# A stream's starting version skipped a replaced table

**Found by** model-made tests of 0b923a3e.

**Symptom.** A stream of appends that started before a replacement omitted the commits up to it.

**Cause.** Only the change feed refused such a version.

**Fix.** `CommitBounds.resolveStart` refuses it for every read. The versions 0 and 1 still mean the table's creation.

**Cost.** None.

**Test.** `StreamStartTest`.
