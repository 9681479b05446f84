# A stream read a renamed column of an imported file as null

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A file without field ids was imported after a rename. A stream that was defined before the rename delivered nulls.

**Cause.** The file's names were resolved through the stream's own definition, which lacked the new name.

**Fix.** Names resolve through the head's definition, which is at least as new as every file, and never changes an earlier mapping.

**Test.** `StreamingTest.readsFileThatIsImportedAfterRename`.
