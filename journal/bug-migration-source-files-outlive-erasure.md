# A migrated table's source can keep erased rows

**Symptom.** After `adopt`, cleanup and `purge` leave the files that the source had removed before the adoption, the source's metadata, and the files that it never committed. `purge` names the root, but is complete.

**Cause.** Cleanup deletes an adopted file only if the table has listed it since the adoption. Deleting whatever else lies under the root could destroy unrelated data.

**Status.** Open. `adopt` could store the paths that the source's metadata names, and a full sweep could delete those that no retained version lists.

**Test.** `AdoptionTest.erasesAllFilesOfSource`.
