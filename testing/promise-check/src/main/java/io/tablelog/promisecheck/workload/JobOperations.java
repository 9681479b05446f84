package io.tablelog.promisecheck.workload;

import com.google.common.base.Preconditions;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.Type;
import io.tablelog.core.verify.Verification;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.promisecheck.history.Batch;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Request.AppendRows;
import io.tablelog.promisecheck.history.Request.Merge;
import io.tablelog.promisecheck.history.Request.Overwrite;
import io.tablelog.promisecheck.history.Request.Restore;
import io.tablelog.promisecheck.history.Request.RunTask;
import io.tablelog.promisecheck.history.Request.Task;
import io.tablelog.promisecheck.history.Request.Write;
import io.tablelog.promisecheck.history.Response;
import io.tablelog.promisecheck.history.Row;
import io.tablelog.promisecheck.history.RowRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Row-level jobs and maintenance. A job's input is a function of its batch, as in a blind rerun.
 */
record JobOperations(Session session) {
  private static final int MAX_ADDED_COLUMN_COUNT = 5;

  Response appendRows(Random random) {
    Batch batch = session.chooseStreamBatch(random);
    Random input = createInputRandom(batch);
    List<Row> rows = new ArrayList<>(Workload.createRows(input));
    rows.addAll(Workload.createRows(input));
    return runJob(
        new AppendRows(batch, rows),
        session.engine.appendRows(session.table, Conversions.toRowSource(rows)));
  }

  Response mergeRows(Random random) {
    Batch batch = session.chooseSharedBatch(random, "merge");
    Random input = createInputRandom(batch);
    List<Row> rows = new ArrayList<>();
    for (int partition : input.ints(2, 0, Workload.PARTITION_COUNT).distinct().toArray()) {
      rows.addAll(Workload.createRows(input, Workload.chooseRange(input, partition)));
    }
    return runJob(
        new Merge(batch, rows),
        session.engine.mergeRows(
            session.table,
            Conversions.toRowSource(rows),
            List.of("part", "id"),
            choosePolicy(random)));
  }

  Response overwriteOrDeleteRows(Random random) {
    Batch batch = session.chooseSharedBatch(random, "overwrite");
    Random input = createInputRandom(batch);
    RowRange range = Workload.chooseRange(input, Workload.choosePartition(input));
    List<Row> rows = input.nextBoolean() ? List.of() : Workload.createRows(input, range);
    String condition =
        "part = %s AND id BETWEEN %s AND %s"
            .formatted(range.partition(), range.minId(), range.maxId());
    RedoPolicy policy = choosePolicy(random);
    return runJob(
        new Overwrite(batch, range, rows),
        rows.isEmpty()
            ? session.engine.deleteRows(session.table, condition, policy)
            : session.engine.overwriteRows(
                session.table, Conversions.toRowSource(rows), condition, policy));
  }

  Response restoreVersion(Random random) {
    Restore restore = new Restore(session.createPrivateBatch(), session.chooseVersion(random));
    return session.recordCall(
        restore,
        () ->
            Conversions.toResponse(
                session.table.restoreVersion(
                    restore.version(), Conversions.toBatchId(restore.batch()))));
  }

  Response alterTable(Random random) {
    int columnCount = session.table.getDefinition().getSchema().getFields().size();
    String name = "extra_" + random.nextLong(Long.MAX_VALUE);
    SchemaChange change =
        columnCount < 3 + MAX_ADDED_COLUMN_COUNT
            ? SchemaChange.addColumn(name, Type.parseText("int"))
            : SchemaChange.setProperty("note", name);
    return runTask(Task.ALTER, () -> session.table.alterTable(change));
  }

  Response compactFiles(Random random) {
    return runCompaction(
        CompactionOptions.DEFAULT.withFilter(
            Conversions.toPredicate(Workload.choosePartition(random))));
  }

  Response runCompaction(CompactionOptions options) {
    return runTask(
        Task.COMPACT, () -> session.engine.createCompactor(session.table, options).runPass());
  }

  Response writeCheckpoint() {
    return runTask(Task.CHECKPOINT, session.table::writeCheckpoint);
  }

  Response runCleanup(Random random) {
    CleanupOptions options = Workload.CLEANUP_OPTIONS.withFullSweep(random.nextInt(20) == 0);
    return runTask(Task.CLEANUP, () -> session.table.runCleanup(options));
  }

  Response purgeTable() {
    return session.recordCall(new RunTask(Task.PURGE), () -> Purger.purgeTable(session.catalog));
  }

  Response verifyTable() {
    return runTask(
        Task.VERIFY,
        () -> {
          Verification verification = session.table.verifyTable();
          Preconditions.checkState(verification.isValid(), "%s", verification);
        });
  }

  Response runTask(Task task, Runnable action) {
    return session.recordCall(
        new RunTask(task),
        () -> {
          action.run();
          return Response.createResult(0, Digest.EMPTY);
        });
  }

  Response runJob(Write request, Job job) {
    Supplier<Response> commit =
        () -> {
          JobResult result = job.commitBatch(Conversions.toBatchId(request.batch()));
          return Response.createCommitted(result.version(), result.duplicate());
        };
    Response response = session.recordCall(request, commit);
    return response.outcome() == Outcome.UNKNOWN ? session.recordCall(request, commit) : response;
  }

  static RedoPolicy choosePolicy(Random random) {
    return RedoPolicy.DEFAULT
        .withMaxRoundCount(5)
        .withReservation(Duration.ofSeconds(random.nextInt(3)));
  }

  static Random createInputRandom(Batch batch) {
    return new Random(Digest.computeDigest(List.of(batch)).hash());
  }
}
