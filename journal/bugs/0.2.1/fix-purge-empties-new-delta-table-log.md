# `purge` emptied the log of another Delta table

Model-made tests of the fix c2494b1d found it. No release has it.

**Symptom.** A new Delta table at the root of a former source lost its commit files in the next `purge`.

**Cause.** Only the name showed that a commit file was the source's.

**Fix.** The root must have the fence, and a marker with the id of the adopting incarnation. Otherwise commit files are only listed, like any other object. `purge` reads the ETags, repeats that check, and writes conditionally, so a table that appears meanwhile is safe too. Cost: a purge that empties files reads them, and searches the root twice.

**Tests.** `SourceErasureTest.keepsCommitFilesOfAnotherDeltaTableAtTheRoot` and `keepsCommitFileThatIsReplacedDuringTheSearch`.
