# The feed showed a catch-up's changed values one version late

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** The values changed at the catch-up's alteration, and the feed had them at the next version. A consumer that started between the two got each row twice.

**Cause.** [The feed's fix](core3-feed-omits-values-changed-by-catch-up.md) treated both versions as one.

**Fix.** The alteration's version has the deletes and inserts.

**Cost.** It does not apply to [the files that the same catch-up removes](fix9-feed-fails-at-alteration-of-retyped-column.md).

**Test.** `CatchUpFeedTest.showsTheRowsWhoseStoredNameMovesToAnotherColumn`.
