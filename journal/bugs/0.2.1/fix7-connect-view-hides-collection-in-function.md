# A function's collection was filed under a plan id of its client

- **Found by:** Model-made tests of 952ada28 and its successors.
- **Symptom:** With Spark Connect, a function collected the client's view of a table, and overwrote the table with the changed rows. That erased a concurrent update.
- **Cause:** The function's worker process counts plan ids from 0. The collection got the highest id of its plan, which was the view's, and so seemed to follow the rows.
- **Fix:** A collection gets the id of its outermost DataFrame. When a function starts, all earlier collections of its session precede every id, because the function may have the client's rows.
- **Remainder:** Rows that the client turned into a DataFrame before a stream's start are tied to the last collection before that start. That is part of [`spark-row-change-from-collected-rows`](../open/spark-row-change-from-collected-rows.md).
  The client's stale rows and a worker's fresh rows can have the same plan id, values and session, so the server gets equal plans for both. Keeping the client's ids would refuse the worker's valid write.
- **Test:** `EarlierReadTest.ignoresThePlanIdsOfAnotherProcessInACollectedView` and the test after it.
