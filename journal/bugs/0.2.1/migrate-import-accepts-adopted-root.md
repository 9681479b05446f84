# Another table could list adopted files

Model-made tests of 0b923a3e found it.

**Symptom.** Import accepted an adopted directory, whose files the owner's cleanup then deleted.

**Cause.** Import did not know `_tablelog_owner`, and `migrate` looked for it only in its own root.

**Fix.** Import refuses a location that contains the marker or lies below one. `migrate` looks above each file outside its root.

**Test.** `SourceFenceTest.keepsOtherTablesFromListingAdoptedFiles`.
