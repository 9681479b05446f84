# A cast of a struct member was evaluated on deleted rows

A model tester found it while testing the fix of `rows-deleted-row-evaluated`.

**Symptom.** A query or delete with `address.zip::INT > 1500` failed, and printed the value of a deleted row.

**Cause.** Three optimizations of DuckDB cross the secure view. Column pruning pushes a member's cast into the scan. Statistics propagation evaluates `epoch_ns` on bounds that include deleted rows. A filter with `ESCAPE` is evaluated before the anti-join.

**Fix.** Struct columns pass through [an optimizer barrier](rows-nested-struct-condition-deletes-other-rows.md).

The other two cannot be excluded function by function. The error of a statement on files with deleted rows is therefore discarded. The statement runs again on a temporary table of the live rows, so DuckDB has neither the deleted values nor their bounds. That table has plain columns, so guarded casts work, and [pipes are copied first](rows-query-pipe-returns-no-rows.md). A row change restarts as a whole, because the error ends the transaction that freezes its clock.

**Cost.** None for a query, update or delete that succeeds. One that fails first copies the used columns of those files. An overwrite always does, because its source may be readable only once.

**Failed attempts.** `OFFSET 0` in the view fixed none of the three. A barrier on every column fixed `ESCAPE` but not `epoch_ns`, and slowed a lookup in 4 million rows from 25 to 202 ms. Disabling statistics propagation fixed only `epoch_ns`; it affects every query, and was not tested further.

A barrier and a lambda on every column, in row changes and in a second attempt of a failed query, fixed all three. It was undone, because it broke [guarded casts](rows-guarded-cast-fails-after-delete.md) and [piped input](rows-query-retry-reads-drained-pipe.md).

**Test.** `QueryTest.castsNoStructMemberOfDeletedRow`, `evaluatesNoFailingFunctionOnDeletedRow` and `guardsCastBesideFunctionThatFailsOnDeletedRow`.
