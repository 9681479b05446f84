# A replay can lose rows by a table that it cannot pin

- **Found by:** Model-made tests of 952ada28 and its successors.
- **Symptom:** A function with several writes reads a table through an earlier checkpoint, or through a Spark Connect query without the micro-batch's DataFrame. Its replay skips a conditional write after that table has changed, or computes a remaining write from its own commit.
- **Cause:** A checkpoint has no other version, and the server cannot tell the function's queries from the client's, which must read the head.
- **Tried:** Refusing these replays [stopped ordinary streams](../0.2.1/fix7-connect-replay-refused-for-own-commit.md) after every such failure. A function that skips a write sends the same requests as one that has no further write, and a literal does not show which query it came from.
- **Fixed in part:** If a Spark Connect function turns the collected rows into a DataFrame that both writes use, [their hash](../0.2.1/spark3-replay-misses-checkpointed-table.md) shows its own commit, and the replay is refused.
- **Test:** `FunctionReplayTest.keepsAConditionalWriteFromATableThatItCannotPin` and `hidesItsOwnCommitFromAnEarlierSparkConnectQuery` are expected to fail. `refusesADataFrameOfSparkConnectRowsThatIncludeItsOwnCommit` shows the fixed part.

## Why no check separates the remaining cases

The connector sees a function only through its statements. In each pair, both attempts of the two programs send the same statements and get the same results, so any check treats them alike.

| Needs the original rows, or a refusal | Must resume | What the connector sees of both |
|---|---|---|
| `write(a); if query(): write(b)` | `write(a); log(query())` | The first attempt ends after `write(a)`. The replay skips it, runs the query, which is now false, and returns. |
| `m = max(t); write(t); write(b, where id > m)` | `log(max(t)); write(t); write(b, where id > c)`, with a constant `c` that equals the new maximum | The replay's query returns the maximum after the function's own commit, and the remaining write has that number as a literal. |

A refusal stops the second program of a pair, and no refusal loses rows of the first. Only the original result of the query would serve both:

- With Spark Connect, the client's other threads send the same request as the function, in the same session, and must read the head. One answer cannot be right for both.
- The original rows of a checkpoint or of the driver's memory ended with the first driver. Keeping them would copy each such input into the stream's checkpoint. Computing a checkpoint again at an earlier version would need its plan, which keeps every earlier checkpoint of an iterative job in memory, and is not exact for an RDD or a nondeterministic plan. Neither was built.
