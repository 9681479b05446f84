# A catch-up missed a restored Delta log

Model-made tests of 0b923a3e found it.

**Symptom.** After a log was restored and a version number reused, the table kept an undone row and lacked a committed one.

**Cause.** The previous state was identified only by its number.

**Fix.** A step stores the ETag of its commit file, and another ETag leads to a comparison of all files. `adopt` always compares all. Cost: two reads of a commit file in each run.

**Test.** `UntrustedSourceTest.comparesAllFilesAfterTheLogIsRestored`.
