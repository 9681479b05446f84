# One query read a table and its feed at two versions

**Found by** model-made tests of 0b923a3e.

**Symptom.** A query reported rows that the feed seemed to lack.

**Cause.** The feed's end was fixed during analysis, and Spark then moved the table to a newer version.

**Fix.** `UnifyTableVersions` extends a feed without an end to the version at which the query reads its table. A DataFrame of the feed alone keeps its end, as the guide promises: extending it too was built, and failed `ChangeFeedTest.keepsItsRangeBesideOtherReadsOfTheTable`. Moving the table back was rejected, because a session would miss its own commits. `readChangeFeed` on a temporary view, which was ignored, is refused.

**Cost.** None.

**Test.** `FeedReadTest`.
