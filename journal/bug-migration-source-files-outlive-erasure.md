# A migrated table's source can keep erased rows

**Symptom.** After `adopt`, cleanup and `purge` leave the files that the source had removed before the adoption, the source's metadata, and the adopted files of a dropped or replaced table. `purge` names the root, but is complete.

**Cause.** Cleanup deletes an adopted file only if an entry after the adoption lists its removal. A drop lists no file. Deleting whatever else lies under the root could destroy unrelated data.

**Status.** Open. `adopt` could store the paths that the source's metadata names, and a full sweep could delete those that no retained version lists.

**Test.** `AdoptionTest.erasesAllFilesOfSource`.
