# A statement did not validate its own table's feed

**Found by** model-made tests of 0b923a3e.

**Symptom.** A `DELETE` of the rows that its table's feed lacked also deleted a row that was appended meanwhile.

**Cause.** `PlanInputs` recorded no read for a feed, and a rerun kept the feed's end.

**Fix.** A feed without an end is a read of the whole table at its last version, and each attempt extends it to the version that it reads. A DataFrame's feed has a fixed end, so a later commit refuses the statement. A feed with an end is immutable, and stays unvalidated.

**Cost.** Such a statement conflicts with every concurrent commit.

**Test.** `FeedReadTest`.
