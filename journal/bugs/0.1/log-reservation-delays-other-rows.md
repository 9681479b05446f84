# A reservation delayed a commit outside its predicate

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** The removal of an unrelated file waited for the whole reservation.

**Cause.** The removal omitted the statistics of the reserved column, and omitted statistics match.

**Fix.** Before a request is delayed only for that reason, the committer looks them up outside the loop.

**Cost.** One lookup for each such request. A hold is still denied without that lookup.

**Test.** `OmittedStatisticsTest.delaysARemovalOnlyForAReservationThatMatchesItsStatistics` in `verification`.
