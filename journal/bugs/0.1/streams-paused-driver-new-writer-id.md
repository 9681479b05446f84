# A paused driver repeated a micro-batch after a change of writer id

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** The replacement committed a micro-batch under its new id, and the resumed driver committed it under the former id.

**Cause.** The change only looked the former batch id up, and left it unused.

**Fix.** The change first takes the former writer's next batch number with an empty commit, whose source id names the new id. Committing the replay under the
former id was rejected: it is impossible after a rollback or a restore, where that number is taken. The enumeration of restarts showed the same duplicate for
those cases, and for a new checkpoint after a restore.

**Cost.** One empty version for each change. A checkpoint cannot return to an id that it has left.

**Test.** `StreamRestartTest`.
