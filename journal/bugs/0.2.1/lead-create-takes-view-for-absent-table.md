# `create --if-not-exists` said that a view's name does not exist

- **Found by** model-made tests of 0b923a3e.
- **Symptom.** It exited with 2 and "does not exist".
- **Cause.** After the refusal, it loaded a table of that name.
- **Fix.** It reports the refusal if a view has the name.
- **Cost.** One read of the catalog if the name is in use.
- **Test.** `UpsertCommandTest.refusesToCreateATableIfAViewHasItsName`
