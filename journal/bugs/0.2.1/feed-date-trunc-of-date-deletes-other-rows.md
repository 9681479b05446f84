# `date_trunc` of a date selected other rows

**Found by** model-made tests of 0b923a3e.

**Symptom.** `date_trunc('hour', day) <> TIMESTAMP '2025-01-31 00:00:00'` also deleted the rows of that day, and a query with `=` found none.

**Cause.** DuckDB 2.0.0 gives the wrong result only if the operand is a date column. Its optimizer probably rewrites the comparison as a range of dates.

**Fix.** `DateTruncation` shadows the function with a macro that turns a date into a timestamp, which covers queries and both dialects. [A typed overload](fix-date-trunc-drops-time-of-aggregate.md) was wrong.

**Cost.** None.

**Test.** `StandardFunctionTest.truncatesADateAsItsMidnight`.
