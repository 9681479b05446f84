# Cached rows conflicted with a commit that they included

**Found by** a model tester.

**Symptom.** A DataFrame was defined before an insert, and cached after it. Its append to the same table was refused.

**Cause.** That of [the lost append](spark-cached-read-overwrite-loses-append.md), in the other direction.

**Fix.** The same.

**Test.** `CachedTableTest.appendsDataFrameThatWasCachedAfterACommit`.
