# An added column showed the values of an undeclared one

Model-made tests of 0b923a3e found it.

**Symptom.** After `adopt`, a new column had the values that migrated files stored under its name.

**Cause.** Names outside the schema were not recorded, so the new field was the first with that name.

**Fix.** The inspection retires those names. If the source declares one later, the run maps it to that column, and inspects the files again.

**Test.** `UntrustedSourceTest.keepsAnUndeclaredColumnFromAColumnThatIsAddedAfterTheAdoption` and `readsAnUndeclaredColumnOnceTheSourceDeclaresIt`.
