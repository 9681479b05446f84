package io.tablelog.promisecheck.workload;

import io.tablelog.client.PredecessorException;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.revert.RevertResult;
import io.tablelog.promisecheck.history.Batch;
import io.tablelog.promisecheck.history.KeyedRequest.AppendKeyedRows;
import io.tablelog.promisecheck.history.KeyedRequest.ChangeRange;
import io.tablelog.promisecheck.history.KeyedRequest.KeyChange;
import io.tablelog.promisecheck.history.KeyedRequest.Revert;
import io.tablelog.promisecheck.history.KeyedRequest.Upsert;
import io.tablelog.promisecheck.history.KeyedRow;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Request.Task;
import io.tablelog.promisecheck.history.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * The writes to a table with a primary key. Their input is a function of their batch, as in a blind
 * rerun.
 *
 * <p>Appends write the ids from {@link #FIRST_APPENDED_ID}, also several rows of one id. The
 * history has no row ids, so it cannot tell which of these an upsert keeps. Upserts of these ids
 * therefore name all columns, and do not occur with a sequence column.
 */
record KeyedWrites(Session session, JobOperations jobs, Scenario scenario) {
  static final int ID_COUNT = 150;
  private static final int FIRST_APPENDED_ID = 100;
  private static final List<String> PARTITIONINGS =
      List.of("part", "bucket(3, id)", "truncate(50, id)", "truncate(2, part)");

  /** Sends a batch of a writer that all processes share, with gaps, reruns and late numbers. */
  Response upsertSharedBatch(Random random) {
    return commitUpsert(session.chooseSharedBatch(random, "upsert-" + random.nextInt(2)), false);
  }

  /** Sends a new batch, also if the outcome of the previous one is unknown. */
  Response upsertPrivateBatch() {
    Batch batch = session.createPrivateBatch();
    return commitUpsert(new Batch("upsert-" + batch.writerId(), batch.number(), ""), false);
  }

  /** Continues a shared stream that names predecessors, or reruns or skips one of its batches. */
  Response upsertNextBatch(Random random) {
    String writerId = "chain-" + random.nextInt(2);
    long nextNumber =
        session
            .table
            .findLastBatch(writerId)
            .map(last -> last.batch().batchNumber() + 1)
            .orElse(0L);
    long number =
        switch (random.nextInt(8)) {
          case 0 -> random.nextLong(nextNumber + 1);
          case 1 -> nextNumber + 1;
          default -> nextNumber;
        };
    return commitUpsert(new Batch(writerId, number, ""), true);
  }

  Response appendRows(Random random) {
    Batch batch = session.chooseSharedBatch(random, "append-" + random.nextInt(3));
    Random input = JobOperations.createInputRandom(batch);
    List<KeyedRow> rows = new ArrayList<>();
    for (int count = 1 + input.nextInt(3); count > 0; count--) {
      rows.add(createRow(input, batch, input.nextInt(FIRST_APPENDED_ID, ID_COUNT), true));
    }
    RowSource source =
        RowSource.ofRows(
            KeyedWorkload.COLUMNS,
            rows.stream()
                .map(
                    row ->
                        List.<Object>of(
                            row.partition(), row.id(), row.value(), row.note(), row.sequence()))
                .toList());
    return jobs.runJob(
        new AppendKeyedRows(batch, rows), session.engine.appendRows(session.table, source));
  }

  Response updateOrDeleteRows(Random random) {
    Batch batch = session.chooseSharedBatch(random, "statement");
    Random input = JobOperations.createInputRandom(batch);
    return changeRange(random, batch, input, /* isDelete= */ input.nextInt(3) == 0);
  }

  Response updateRows(Random random) {
    return changeRange(random, session.createPrivateBatch(), random, /* isDelete= */ false);
  }

  private Response changeRange(Random random, Batch batch, Random input, boolean isDelete) {
    long minId = input.nextInt(ID_COUNT);
    long maxId = minId + input.nextInt(20);
    String condition = "id BETWEEN %s AND %s".formatted(minId, maxId);
    return jobs.runJob(
        new ChangeRange(batch, isDelete, minId, maxId),
        isDelete
            ? session.engine.deleteRows(
                session.table, condition, JobOperations.choosePolicy(random))
            : session.engine.updateRows(
                session.table,
                Map.of("val", "val + 1"),
                condition,
                JobOperations.choosePolicy(random)));
  }

  /** Reverts a recent version. */
  Response revertVersion(Random random) {
    return commitRevert(new Revert(session.getHighestVersion() - random.nextInt(2)));
  }

  /** Appends rows, and reverts that version. */
  Response revertNewAppend(Random random) {
    Response append = appendRows(random);
    return append.outcome() == Outcome.OK ? commitRevert(new Revert(append.version())) : append;
  }

  private Response commitRevert(Revert revert) {
    return session.recordCall(
        revert,
        () -> {
          try {
            RevertResult result =
                session.engine.revertVersion(
                    session.table, revert.version(), /* includesAllBatches= */ true);
            return Response.createCommitted(result.version(), result.duplicate());
          } catch (IllegalArgumentException e) {
            return Response.createFailure(Outcome.NOT_REVERTIBLE, 0, e.toString());
          }
        });
  }

  Response changePartitioning(Random random) {
    String terms = PARTITIONINGS.get(random.nextInt(PARTITIONINGS.size()));
    return jobs.runTask(
        Task.ALTER, () -> session.table.alterTable(SchemaChange.setPartitioning(terms)));
  }

  private Response commitUpsert(Batch batch, boolean namesPredecessor) {
    Random input = JobOperations.createInputRandom(batch);
    int idCount = scenario == Scenario.SEQUENCED_UPSERTS ? FIRST_APPENDED_ID : ID_COUNT;
    List<KeyChange> changes = new ArrayList<>();
    for (int count = 1 + input.nextInt(8); count > 0; count--) {
      long id = Math.min(input.nextInt(idCount), input.nextInt(idCount));
      boolean hasNote = id >= FIRST_APPENDED_ID || input.nextBoolean();
      changes.add(new KeyChange(input.nextInt(5) == 0, createRow(input, batch, id, hasNote)));
    }
    boolean isLarge = input.nextInt(25) == 0 && !changes.get(changes.size() - 1).isDelete();
    Upsert upsert = new Upsert(batch, namesPredecessor, isLarge, changes);
    return session.recordCall(
        upsert,
        () -> {
          try {
            return Conversions.toResponse(KeyedWorkload.commitUpsert(session.table, upsert));
          } catch (PredecessorException e) {
            return Response.createFailure(Outcome.OUT_OF_ORDER, 0, e.toString());
          }
        });
  }

  /** Sequence values grow slowly for each writer, so that many are equal to or below the row's. */
  private static KeyedRow createRow(Random input, Batch batch, long id, boolean hasNote) {
    long step = batch.writerId().matches("upsert-\\d") ? 400 : 20;
    return new KeyedRow(
        input.nextInt(3),
        id,
        input.nextInt(1_000_000_000),
        hasNote ? input.nextInt(1_000_000_000) : KeyedRow.NULL_NOTE,
        batch.number() / step + input.nextInt(4));
  }
}
