# A view ignored its `AT` clause

**Found by** model-made tests of 0b923a3e.

**Symptom.** `FROM v AT (VERSION => 2)` returned the current rows.

**Cause.** The clause was dropped when the view was replaced with its query.

**Fix.** It is refused, as on a table.

**Cost.** None.

**Test.** `ViewQueryTest.refusesTimeTravelClauseOnAView`.
