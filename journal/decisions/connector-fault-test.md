# The connector fault test in CI

The first fault test was a Python script that needed pyspark, took 5 to 8 minutes on 8 cores, and so never ran in CI.
It had to become part of `./mvnw verify`, on two cores, without getting weaker.

| Question | The script | Now | Why |
|---|---|---|---|
| When a fault is due | Every 8 s, skipped if its target was not running | After the target has reported work | On two cores a Spark driver takes longer than 8 s to start, so timed faults would hit only starting processes |
| When the input ends | After 30,000 rows | After the last fault | With fixed input, a fast machine finishes before its faults |
| The expected rows | From the table's rows one version before the merge | From the log's row counts, replayed in order | Cleanup now deletes that version, and the old oracle trusted the data under test |
| Class paths | pyspark, and a Maven project outside the build | One module for each engine's jobs | One class path would mix Spark's, Flink's and our unshaded libraries |

The short form runs both Spark streams in one driver with one executor, and starts JVMs with only the client compiler and
without bytecode verification. I did not time these savings separately.

The first run, on three cores of a saturated host, took 281 s: all 116,850 rows were exact after 27 faults, and cleanup
deleted 1,060 removed files. The engines' faults were over after 181 s. The rest went to the merge, its zombie and its
blind rerun, one after the other, so the rerun now starts while zombies may still be running.

My first Spark home linked each jar from Maven's repository, and JUnit warned about every link when it deleted the
directory. Executors now get their class path through `SPARK_DIST_CLASSPATH`.

The second run, on two cores, had all 129,600 rows exact after 30 faults in about 350 s, and then hung in its teardown.
That called `Process.onExit()` for a process that had exited minutes before, and the JDK waits by process id, which the busy
host had reused. `descendants()` has the same flaw, so the teardown now skips processes that have exited.

## Checkpoints on the store

The streams first kept their checkpoints on the local disk, so no real driver met the checkpoint file manager or its fence. They now use
`s3a://` on the simulator, and retain two micro-batches. The existing pause ends as soon as the replacement runs a task, before it deletes
any entry. I kept that fault and its seeded order, and added a longer pause after the last round.

In the first run, on four cores, all 147,225 rows were exact after 27 faults and the longer pause, in 288 s. After the short pause, the old
driver lost one query to the fence and won the other, so both drivers exited, and a third continued. After the longer pause, the fence stopped one
query. The other had been paused just after its entry, and Spark failed it because the previous entry was gone. The test therefore
requires that the driver fails, and not a particular message.

On two cores, all 278,625 rows were exact after 38 faults and the longer pause, after which the fence stopped the driver. That run took 561 s, and an earlier one
with local checkpoints 376 s. The longer pause and its replacement driver took about 110 s. The host's load differed, so I cannot attribute the rest.
