# A table kept following a source that another had adopted

Model-made tests of 0b923a3e found it.

**Symptom.** Its `migrate` reported a duplicate while it missed every later write.

**Cause.** Only a first run checked `_tablelog_owner`.

**Fix.** Every run checks it.

The model-made script's stand-in catalog cannot create the fence table, so its `adopt` needs `--force`. With that, the script and its control pass.

**Test.** `SourceFenceTest.refusesToFollowASourceThatAnotherTableHasAdopted`.
