# `purge` did not name an adopted table's files outside its root

- **Found by** a model-made test of the fixes to 29ddd95b.
- **Symptom.** The files of a shallow clone kept a deleted value, and no message named them.
- **Cause.** Only removed paths under an import location counted, and a migration has only its root as one.
- **Fix.** Every absolute path counts. As for any import, the log names a file only until erasure has passed its removal. There is no cost.
- **Test.** `SourceErasureTest.namesARemovedFileOutsideTheRoot`
