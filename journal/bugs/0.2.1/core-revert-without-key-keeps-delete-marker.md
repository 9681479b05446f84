# A revert without the key kept a delete marker

**Found by** model-made tests of 0b923a3e.

**Symptom.** After the key was dropped, a delete was reverted and the key was declared again, upserts of that row were ignored.

**Cause.** A commit with markers was refused only while the table had a key.

**Fix.** It is refused in any case.

**Cost.** None.

**Test.** `RevertTest.refusesCommitsThatChangedMarkers`.
