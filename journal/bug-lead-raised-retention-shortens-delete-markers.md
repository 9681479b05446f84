# A longer retention silently shortened the life of delete markers

Found by model-made tests of 0b923a3e. With `erasure-deadline=30d`, a retention of nearly 30 days removed markers within seconds, and a late upsert revived a row.

**Cause.** A marker holds a deleted key, so it must leave one retention before the deadline. The two settings conflict, and no schedule meets both.

**Fix.** On a table with a sequence column, `alter` refuses a retention above the default that shortens the markers' life, unless the same alteration sets `erasure-deadline`.

**Open,** as `stored-retention-shortens-delete-markers`. A server's `--retention` has the same effect on a table that has a deadline but no retention of its own, and so has a replacement of the table. Ignoring that retention for markers would miss the deadline instead. The guide gives the formula.

**Test.** `DeleteMarkerTest.refusesARetentionThatShortensTheMarkersLifeUnlessTheDeadlineIsSetToo`, and the expected failure `keepsItsLifetimeUnderALongStoredRetention`.
