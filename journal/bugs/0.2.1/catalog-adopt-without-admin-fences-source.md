# adopt fenced the source without the right to commit

Model-made tests of 0b923a3e found it.

**Symptom.** A token without `admin` was denied only after the fence, so neither table took writes.

**Cause.** An empty catch-up sends no request that needs a right.

**Fix.** `adopt` checks the right first, and names the fence in a later failure.

**Test.** `IcebergForeignFileTest.fencesNoSourceForATokenThatCannotAdoptIt`.
