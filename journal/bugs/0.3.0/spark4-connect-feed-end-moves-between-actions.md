# With Spark Connect, the end of a feed moves between actions

**Fixed by a refusal.** With Spark Connect, a query of the feed must declare its end. A SQL statement that writes runs once, and need not. Two fixes that kept the default both gave a new DataFrame an old end.

- **Found by:** Model-made tests of cb78466b. 0.2.0 has it too.
- **Symptom:** A job copied a feed without an end, and took its position from a second action on the same DataFrame. That action included a later commit, which the next run therefore skipped. The end moves with `table`, in SQL, and in a temporary view defined by SQL. A temporary view of a DataFrame keeps it.
- **Cause:** The client sends the unresolved plan with each action, and each analysis reads the head. The server never sees the definition of a DataFrame by `table`, so it cannot know the head at that time.
- **With `format("tablelog")`:** Spark's plan cache keeps the end until other queries evict the plan; 40 did. The cache also serves that plan to another process in the session, so a client that reconnected and a restarted `foreachBatch` function read up to an old end. Spark's Parquet source returned old rows to such a client too.
- **Test:** `ChangeFeedTest.requiresAnEndInAQueryOfSparkConnect`. The refusal is in the analysis, and looks for the server on the stack: plan ids are attached after `load` has analyzed its plan, and a request for the schema, which fills the plan cache, has no job tag.

## Failed attempts

Both remembered the first end by the session, the plan id of the nearest enclosing DataFrame, the table's id and the read's options. The second added the gRPC connection to the key, which it read by reflection from the internals of Spark and gRPC. They ran on a Spark Connect 4.1.2 server with Python clients.

| Case | Unchanged | By session | By connection |
|---|---|---|---|
| Two actions on one DataFrame: `table`, SQL, or a view defined by SQL | **the end moves** | correct | correct |
| A new DataFrame after a commit, as in a polling loop | correct | correct | correct |
| A new process reconnects to the session | correct | **old end** | correct |
| A `foreachBatch` function is restarted | correct | **old end** | correct |
| A new process reconnects through a gRPC proxy that reuses its connection | correct | **old end** | **old end** |

Each process counts its plan ids from 0. Behind the proxy, a second action on a DataFrame and the first action of a new process arrived on one connection, and their requests were equal except for the random operation id. One needs the old end and the other the head, so no key from the request or the connection is right for both. A job that once found no changes would repeat the same options, and silently find none for the rest of the session.

A default end that is always right needs an identity of the client's process in Spark's protocol.
