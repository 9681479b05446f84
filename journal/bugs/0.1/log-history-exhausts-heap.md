# Readers of the history filled a server's heap

**Found by** a model tester, as a lead.

**Symptom.** Eight readers of log objects of 2 MB once filled a heap of 576 MiB.

**Cause.** Nearly every sequential reader of the log requested 128 objects ahead, whatever their size.

**Fix.** All of them use the rule that only the replay with spills had. It starts with two objects, adds one for each object that it has visited, and aims at 16 MiB.

**Limit.** Sizes are unknown in advance, so large objects after a long series of small ones can still exceed that once.

**Cost.** Up to six more round trips for a range that is not cached.

**Test.** `ReadAheadTest`.
