# A restored column was erased without end

Model-made tests of 0b923a3e found it.

**Symptom.** Each purge rewrote all files and ended incomplete, after the source had undone the drop of a column.

**Cause.** The drop still listed a field id that was live again.

**Fix.** A drop omits the ids of all later definitions.

**Test.** `SourceErasureTest.rewritesNoFileForAColumnThatTheSourceRestored`.
