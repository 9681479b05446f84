# A restarted job created a new table under the fenced Iceberg name

Model-made tests of 0b923a3e found it.

**Symptom.** After `adopt`, `toTable` and `saveAsTable` created a table under the freed name, and their rows never reached the adopted table.

**Cause.** The fence was only a rename.

**Fix.** `FenceTable` takes the name. No client has its location provider, or the scheme of its manifest list. It is created under another name before the source's rename, so a refusal changes nothing, and `adopt` names a table that took the name in between. A rerun of `adopt` completes an earlier release's fence. A view lost, because not every catalog has views. Cost: `adopt` needs the right to create a table.

**Test.** `SourceFenceTest.keepsWritersFromCreatingOrChangingATableOfTheSourcesName` and `namesATableThatTookTheNameAfterTheRename`.
