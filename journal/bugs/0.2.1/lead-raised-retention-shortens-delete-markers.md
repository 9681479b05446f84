# A longer retention silently shortened the life of delete markers

Found by model-made tests of 0b923a3e. With `erasure-deadline=30d`, a retention of nearly 30 days removed markers within seconds, and a late upsert revived a row.

**Cause.** A marker holds a deleted key, so it must leave one retention before the deadline. The two settings conflict, and no schedule meets both.

**Fix.** On a table with a sequence column, `alter` refuses a retention above the default that shortens the markers' life, unless the same alteration sets `erasure-deadline`.

A server's `--retention` [no longer has that effect](stored-retention-shortens-delete-markers.md).

**Test.** `DeleteMarkerTest.refusesARetentionThatShortensTheMarkersLifeUnlessTheDeadlineIsSetToo`.
