# An upsert erased a struct member that was added after its stream started

**Found by** model-made tests of 0b923a3e.

**Symptom.** While a Spark upsert stream ran, `profile.email` was added and another job filled it. The stream's next upsert of that key set it to null.

**Cause.** Binding a batch to the current schema filled the new member with null, and the sequencer replaced the whole struct.

**Fix.** Each column set of a batch (`NamedFields`) has the ids of the members that its writer's schema lacks, and the new row takes them from the previous value of its key. The encoding appends those ids only if there are any, so stored batches decode as before. Such an upsert now reads the old row, as any partial upsert does. A struct in a list or a map has no previous value to match, so it is still replaced, as in a merge.

**Test.** `FieldMatchingTest.keepsStructMembersThatWereAddedAfterTheBatchWasBuilt` and `keepsTheMemberThatAnEarlierChangeOfTheGroupHasSet`.
