# The fix of `date_trunc` dropped the time of an aggregate

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** `date_trunc('hour', max(seen))` returned midnight, and a delete with such a subquery removed other rows. No release had this.

**Cause.** [The macro](feed-date-trunc-of-date-deletes-other-rows.md) had an overload for dates, which DuckDB also chooses for an operand that it cannot bind yet.

**Fix.** The macro has no overload. It adds an interval of zero, which changes only a date's type.

**Cost.** None.

**Test.** `StandardFunctionTest.keepsTheTimeOfAnOperandThatIsBoundLate`.
