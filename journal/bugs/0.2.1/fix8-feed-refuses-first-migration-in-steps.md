# The feed refused a first migration in several steps

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** The feed of a large migrated table reported that its first versions had expired.

**Cause.** [The feed's fix](core3-feed-omits-values-changed-by-catch-up.md) took each step's definition from its snapshot, which a loading table does not have.

**Fix.** It takes the definition from the history then.

**Cost.** Each such step reads the earlier steps' entries.

**Test.** `CatchUpFeedTest.showsAllStepsOfAFirstRunThatWasResumedWithAnotherSchema`.
