package io.tablelog.promisecheck.workload;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.DurableLease;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.promisecheck.history.Batch;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Request.CommitFiles;
import io.tablelog.promisecheck.history.Request.ReadSet;
import io.tablelog.promisecheck.history.Response;
import io.tablelog.promisecheck.history.Row;
import io.tablelog.promisecheck.history.RowRange;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;

/** Appends and transactions through the file-level API. Each attempt has its own rows. */
record FileOperations(Session session, ParquetFiles parquetFiles) {
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** The files that a transaction adds and removes, and the request that describes them. */
  private record Draft(DataFile added, List<DataFile> removed, CommitFiles request) {}

  Response appendFile(Random random) throws IOException, SQLException {
    Batch batch = random.nextInt(10) == 0 ? Batch.NONE : session.chooseStreamBatch(random);
    List<Row> rows = Workload.createRows(random);
    try (Append append = session.table.beginAppend()) {
      DataFile file = parquetFiles.writeFile(append.getFileAllocator(), rows);
      append.addFile(file);
      return sendCommit(
          describeAppend(batch, file, rows),
          () ->
              batch.equals(Batch.NONE)
                  ? append.commitWithoutBatchId()
                  : append.commitBatch(Conversions.toBatchId(batch)));
    }
  }

  /** Commits under a durable lease that nobody renews, so that the commit races with its expiry. */
  Response appendUnderExpiringLease(Random random)
      throws IOException, SQLException, InterruptedException {
    Duration timeout = Duration.ofSeconds(2);
    List<Row> rows = Workload.createRows(random);
    DataFile file;
    try (DurableLease lease = session.table.openLease(timeout)) {
      file = parquetFiles.writeFile(lease.createFileAllocator(), rows);
    }
    Thread.sleep(random.nextLong(2 * timeout.toMillis()));
    Batch batch = session.createPrivateBatch();
    return sendCommit(
        describeAppend(batch, file, rows),
        () -> session.table.commitFiles(List.of(file), Conversions.toBatchId(batch)));
  }

  /** Increments the rows of a range, which would expose a lost update. */
  Response incrementRows(Random random) throws IOException, SQLException, InterruptedException {
    int partition = random.nextInt(Workload.PARTITION_COUNT);
    return runTransaction(
        random, Workload.chooseRange(random, partition), partition, random.nextInt(50));
  }

  /** Reads one of the last two partitions and inserts into the other: write skew and phantoms. */
  Response insertAfterRead(Random random) throws IOException, SQLException, InterruptedException {
    int side = random.nextInt(2);
    int lastPartition = Workload.PARTITION_COUNT - 1;
    return runTransaction(
        random,
        Workload.chooseRange(random, lastPartition - side),
        lastPartition - (1 - side),
        random.nextInt(200));
  }

  /** Pins a version for longer than the retention. It reads an unused partition, so it commits. */
  Response holdTransaction(Random random) throws IOException, SQLException, InterruptedException {
    return runTransaction(
        random,
        Workload.chooseRange(random, Workload.PARTITION_COUNT),
        0,
        Workload.LEASE_TIMEOUT.plusSeconds(2).toMillis());
  }

  private Response runTransaction(
      Random random, RowRange range, int targetPartition, long delayMillis)
      throws IOException, SQLException, InterruptedException {
    long beginNanos = System.nanoTime();
    try (Transaction transaction = session.table.beginTransaction()) {
      Draft draft = createDraft(random, transaction, range, targetPartition, beginNanos);
      Thread.sleep(delayMillis);
      transaction.requestHold(Duration.ofSeconds(random.nextInt(2)));
      boolean advances = random.nextInt(4) == 0;
      for (int attempt = 1; ; attempt++) {
        if (advances && random.nextBoolean()) {
          transaction.reserveRows(Conversions.toPredicate(range), Duration.ofSeconds(1));
        }
        if (advances) {
          // The work is redone only if advance() reports a change, so an omitted one is exposed.
          if (transaction.advanceReadVersion().isEmpty() && attempt == 1) {
            draft = moveReadVersion(draft, transaction.getSnapshot().getVersion());
          } else {
            transaction.cancelAdditions(List.of(draft.added()));
            transaction.cancelRemovals(draft.removed());
            draft = createDraft(random, transaction, range, targetPartition, beginNanos);
          }
        }
        BatchId batch = Conversions.toBatchId(draft.request().batch());
        Response response = sendCommit(draft.request(), () -> transaction.commitBatch(batch));
        if (response.outcome() != Outcome.CONFLICT || attempt == MAX_ATTEMPT_COUNT) {
          return response;
        }
        advances = true;
      }
    }
  }

  private Draft createDraft(
      Random random, Transaction transaction, RowRange range, int targetPartition, long beginNanos)
      throws IOException, SQLException {
    List<DataFile> scannedFiles = transaction.scanFiles(Conversions.toPredicate(range));
    List<Row> scannedRows = parquetFiles.readFiles(scannedFiles);
    boolean rewrites = targetPartition == range.partition() && !scannedRows.isEmpty();
    List<DataFile> removedFiles = rewrites ? scannedFiles : List.of();
    List<Row> addedRows =
        rewrites
            ? scannedRows.stream()
                .map(
                    row ->
                        range.containsRow(row)
                            ? new Row(row.partition(), row.id(), row.value() + 1)
                            : row)
                .toList()
            : Workload.createRows(
                random, new RowRange(targetPartition, range.minId(), range.maxId()));
    DataFile addedFile = parquetFiles.writeFile(transaction.getFileAllocator(), addedRows);
    transaction.removeFiles(removedFiles);
    transaction.addFile(addedFile);
    Digest rowsRead =
        Digest.computeDigest(scannedRows.stream().filter(range::containsRow).toList());
    return new Draft(
        addedFile,
        removedFiles,
        new CommitFiles(
            session.createPrivateBatch(),
            Conversions.toFileRef(addedFile),
            addedRows,
            Conversions.toFileRefs(removedFiles),
            rewrites ? scannedRows : List.of(),
            new ReadSet(transaction.getSnapshot().getVersion(), range, rowsRead, beginNanos)));
  }

  private static Draft moveReadVersion(Draft draft, long version) {
    CommitFiles request = draft.request();
    ReadSet readSet = Objects.requireNonNull(request.readSet());
    return new Draft(
        draft.added(),
        draft.removed(),
        new CommitFiles(
            request.batch(),
            request.added(),
            request.addedRows(),
            request.removed(),
            request.removedRows(),
            new ReadSet(version, readSet.range(), readSet.rows(), readSet.beginNanos())));
  }

  private static CommitFiles describeAppend(Batch batch, DataFile file, List<Row> rows) {
    return new CommitFiles(batch, Conversions.toFileRef(file), rows, List.of(), List.of(), null);
  }

  /** Sends the commit again while its outcome is unknown, as the manual says. */
  private Response sendCommit(CommitFiles request, Supplier<Committed> commit) {
    for (int attempt = 1; ; attempt++) {
      Response response = session.recordCall(request, () -> Conversions.toResponse(commit.get()));
      if (response.outcome() != Outcome.UNKNOWN || attempt == MAX_ATTEMPT_COUNT) {
        return response;
      }
    }
  }
}
