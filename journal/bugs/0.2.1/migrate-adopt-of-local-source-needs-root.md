# Only root could adopt a local table

Model-made tests of 0b923a3e found it.

**Symptom.** `adopt` failed with an `AccessDeniedException` under `/.tablelog-staging`.

**Cause.** Local files were written and deleted through a store whose root was `/`.

**Fix.** Changes go through a store at the adopted root, or else at the file's directory.

**Test.** `SourceFenceTest.stagesLocalChangesUnderTheSourcesRoot`.
