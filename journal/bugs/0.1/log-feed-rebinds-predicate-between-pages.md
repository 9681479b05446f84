# A filtered change feed changed its column between pages

**Found by** a model tester.

**Symptom.** After two renames during an iteration, it omitted a third of the matching commits.

**Cause.** Each page bound the predicate to the head's schema.

**Fix.** An iteration binds it once, and to the handle's last schema if the table has been dropped. Callers that request pages themselves use
`readBoundChanges`.

**Cost.** None.

**Test.** `FilteredFeedTest`.
