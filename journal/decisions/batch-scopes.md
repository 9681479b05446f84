# Batch ids across a replacement

## The problem

A replacement with other columns starts a new incarnation, and batch keys carry the incarnation. So an `INSERT` with batch 1, a `REPLACE TABLE t AS SELECT
id, tag FROM t` and a blind rerun of the insert gave the row twice. A replacement with the same columns is an overwrite, and kept the batch ids, so the result
depended on whether a column had changed.

## Options

None was timed. They differ in correctness and in their number of requests.

| Option | Result |
|---|---|
| The client searches the replaced incarnations | It has no race, because their batches are final. It costs two requests for each replacement, and a Java job may replace a table every minute. The lookup for creations did this, and therefore stopped at the retention horizon, although a batch id must never expire. |
| No incarnation in the key | A table that is dropped and created again would skip its whole reload. |
| One number in the header: the first incarnation of the current chain | My first design. After a plain drop, the retry of a commit that landed in a middle incarnation would no longer be found, and would be refused although it had committed. |
| **A list of ranges in the header** | Chosen. It grows by one range for each dropped table that was ever replaced, and no request or record changes. |

A replacement now has two keys: its own with incarnation 0, and that of its data entry in the scope. Checking the second only in the client would let a concurrent
append put one key into the map twice, so the commit loop checks both. A stale committer can resolve a key before it knows of the replacement, so each stored
lookup names the key that it searched. The seeded bug `replacement-forgets-batches` covers the rule.

## A duplicate that a restore undid

Such a batch must stay a duplicate, but its caller should know that the rows are gone. The exact answer reads the log from the commit to the retention horizon, which
can be millions of entries for an old batch. A duplicate therefore consults only the restores that the header lists, at the cost of one request. It can miss a restore that has
expired, and `findUndoingRestore` remains exact.
