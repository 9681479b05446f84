# A paused driver overwrote its successor's state

**A stated limit** for two live drivers. A replay in the other cases of the last section is refused.

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A nondeterministic `dropDuplicates` emitted a key twice, because its state came from the driver that lost.

**Cause.** Only the offset log was fenced.

**Fix.** The state of a completed micro-batch [cannot be replaced](checkpoints-resumed-driver-deletes-state-file.md). Keeping the first state file was
rejected, because a driver can die between that file and its commit.

A replay overwrote the state too, and needed only one crash: after a joined table had grown, `dropDuplicates` recorded a key that it never emitted. The sink
therefore skips the stateful operators of a committed micro-batch if all of their files exist, and evaluates only its watermarks. A write in `foreachBatch` that finds the commit of its own
micro-batch does the same, and reports those files to Spark's check that every state store has committed.

**Cost.** Up to three existence checks for each state store in a replay, whose progress report has no state metrics.

**Test.** `S3CheckpointTest.keepsTheStateOfACommittedMicroBatch`, `StreamRecoveryTest.keepsStateOfTheAttemptThatCommitted`, `keepsStateOfTheForeachBatchAttemptThatCommitted` and `emitsKeyThatOnlyAReplayWouldHaveJoined`.

## Where the state cannot be kept

These reasons come from reading Spark's source.

- A function can evaluate the operators itself, before the connector sees any write. If one of two writes
  has committed, no state is right: the second needs the rows again, and its output can differ from the first's.
- State checkpoint format 2 needs the ids that the tasks report, and a watermark above a stateful operator needs its output. After `ADD JAR` the rule is absent.
- Two live drivers write the same file names before either commits, so the files, and their checksum files, can come from both.

For the first case, an attempt was built and run. It copied the state files when a replay was planned, and wrote them back when a write found its own commit. The test's function called `count` before its write.

| After the replay | Result |
|---|---|
| The query restarts | Correct |
| The same run continues | A key was emitted twice. Executors keep the replay's state in memory, and do not read the restored files |
| The replay had failed once between `count` and its write | A key was emitted twice. The next replay copies the files that the failed one wrote |

The attempt was discarded. In the second case, the state in memory would also differ from the stored one, so the output would depend on when an executor reloads it.

Failing a replay whose output differs was rejected, because `dropDuplicates` may legitimately keep another row of the same key.

`StateRecomputation` instead refuses by the plan: a committed micro-batch may compute its state again only from deterministic expressions and inputs that cannot have changed. An evaluation before the write shows in the operators' metrics.
One after the write is stopped when the driver serializes its RDD, because a check in the next micro-batch would come after Spark's commit, and a restart would pass it. The tests are
`StreamRecoveryTest.refusesToEvaluateACommittedReplayIfItsStateCanDiffer` and `refusesAReplayOfTheSinkThatCannotKeepItsState`. They replace an expected failure whose replay had no write and an edited function, which no connector can see.

## The driver that loses the commit

A driver that had run its tasks and then found the other's commit went on with its own state. It now fails if that state can differ, and stores `tablelog-replaced-state`, because a restart would otherwise keep its files.
A driver that dies before its commit leaves no such record, and has [its own fix](../open/spark-second-driver-replaces-state.md).
