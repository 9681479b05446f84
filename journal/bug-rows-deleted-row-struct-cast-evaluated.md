# A cast of a struct member was evaluated on deleted rows

A model tester found it while testing the fix of `rows-deleted-row-evaluated`.

**Symptom.** A query or delete with `address.zip::INT > 1500` failed, and printed the value of a deleted row.

**Cause.** Three optimizations of DuckDB cross the secure view. Column pruning pushes a member's cast into the scan. Statistics propagation evaluates `epoch_ns` on bounds that include deleted rows. A filter with `ESCAPE` is evaluated before the anti-join.

**Fix.** Struct columns of files with deleted rows pass through an optimizer barrier. A scan of such files reads all members of a struct that it uses, and prunes no row groups by them.
The other two need a barrier on every column, and a lambda that hides its bounds. Row changes that DuckDB evaluates always read files with deleted rows in that way. A query first runs without, and is repeated with them if it fails on a value, so a query that fails on a live value runs twice.

**Failed attempts.** `OFFSET 0` in the view fixed none of the three. A barrier on every column fixed `ESCAPE` but not `epoch_ns`, and slowed a lookup in 4 million rows from 25 to 202 ms. Disabling statistics propagation fixed only `epoch_ns`; it affects every query, and was not tested further.

**Test.** `QueryTest.castsNoStructMemberOfDeletedRow`, and `evaluatesNoFailingFunctionOnDeletedRow`.
