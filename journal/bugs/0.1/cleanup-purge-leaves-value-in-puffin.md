# A live Puffin object kept a purged partition value

Found by model-made directed tests of 9b1592aa.

- **Symptom.** `purge --where` reported `complete`.
- **Cause.** The footer names the location of each imported file, and another file still used the object.
- **Fix.** On a table with imports, a filtered purge reads the live Puffin objects, and also rewrites the partitions that use one with a directory without live files. Maintenance already rewrites all users of an object by the deadline. Cost: those reads and rewrites.
- **Test.** `PurgeTest.erasesAPartitionValueFromAPuffinObjectThatOtherFilesUse`
- **Replaced.** [A purge now covers everything up to its version](../../decisions/purge-version.md), which removed this mechanism. It rewrites every user of such an object.
