# A hold on deep predicates failed its round

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A hold on two valid predicates threw in the commit loop, and failed other commits.

**Cause.** Their disjunction had 65 levels, and could not be decoded.

**Fix.** A hold, and the filter of `advanceReadVersion()`, cover all rows if the disjunction is too deep. [Rounds isolate
exceptions](log-replace-durable-lease-fails-round.md).

**Cost.** Such a hold delays all commits.

**Test.** `CommitOutcomeTest.holdsAndAdvancesReadsWhoseDisjunctionIsTooDeep`.
