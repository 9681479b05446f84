# The revert of a restore omitted a delete marker

**Found by** model-made tests of 0b923a3e.

**Symptom.** The row was deleted again without its marker, so an older change brought it back.

**Cause.** `RevertRules` looked for markers only among the added files.

**Fix.** A restore that removed markers is refused, like a commit that added some.

**Cost.** None.

**Test.** `RevertTest.refusesCommitsThatChangedMarkers`.
