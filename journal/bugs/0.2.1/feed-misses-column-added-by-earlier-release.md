# The feed missed a column that a catch-up of 0.2.0 declared or restored

- **Found by** a model-made review of [the feed's fix](core3-feed-omits-values-changed-by-catch-up.md).
- **Symptom.** A catch-up by 0.2.0 added a column that files already stored, or restored a dropped Delta column. The table's rows changed, and its feed was empty.
- **Cause.** The feed recognizes such a step by the recorded stored names, and that release recorded none that lacked a column. Only the first step after the upgrade was treated conservatively, and only for files without field ids.
- **Fix.** Every alteration that follows a step of 0.2.0 and adds a field deletes and inserts all rows, unless its id was never assigned and all files have field ids.
- **Cost.** The log cannot tell a new Delta column of those steps from a stored one, so the feed then has a delete and an equal insert for each row. Reading the footers would tell, but planning opens no data files. An expired step is not examined.
- **Tests.** `CatchUpFeedTest.showsAStoredColumnThatAnEarlierReleaseDeclared` and `showsADeltaColumnThatAnEarlierReleaseRestored`, and their neighbour `showsNoRowsIfAnEarlierReleaseAddedAnUnusedFieldId`.
