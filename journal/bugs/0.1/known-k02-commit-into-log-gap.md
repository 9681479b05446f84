# A commit went into a long gap in the log

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** With 31 log objects and the hint lost, a query returned an old version, and an append forked the log.

**Cause.** The search for the head stopped after 24 absent keys.

**Fix.** Without a hint, or with one that names no object, the search ends with a listing of the later keys, and continues from the last.

**Cost.** One LIST when a process opens a table that [has lost its hint](log-slow-listing-fails-commits.md). A valid hint below a long gap still hides what follows the gap.

**Test.** `LogGapTest`.
