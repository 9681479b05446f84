package io.tablelog.iceberg.write;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.BatchId;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FormerIdentity;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.state.BatchScopes;
import io.tablelog.parquet.store.Transfers;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A micro-batch of Iceberg's Spark sink, which commits every epoch and replays only its last one.
 * The methods block, and each refusal is an {@link IllegalArgumentException}.
 *
 * @param rowCount the number of rows that the snapshot's summary states
 */
record SparkEpoch(String queryId, long number, long rowCount) {
  /** The operation of Tablelog's own sink, whose source ids start with the query id and a slash. */
  private static final String SINK_OPERATION = "streaming append";

  BatchId getBatchId() {
    return BatchId.of("spark-" + queryId, number);
  }

  /** Returns whether this is a replay, and throws if the query's checkpoint contradicts the log. */
  boolean isCommitted(BatchLookup batches) {
    Optional<BatchRecord> last = findLastCommit(batches);
    long lastNumber = last.map(SparkEpoch::getNumber).orElse(-1L);
    if (lastNumber < number) {
      return false;
    }
    BatchRecord original = last.orElseThrow();
    checkArgument(
        lastNumber == number
            && (number > 0
                || original.getVersion() > getPromotedVersion(batches)
                || hasSameRowCount(batches, original)),
        "Epoch %s is not a replay of the query's last commit, which is batch %s of writerId=%s in version %s. The checkpoint was rewound too far, or has lost its offsets; use the checkpoint that wrote that version, or a new one, from the input that the table lacks",
        number,
        lastNumber,
        original.getKey().getWriterId(),
        original.getVersion());
    String operation = original.getSourceId().isEmpty() ? AppendCommit.OPERATION : SINK_OPERATION;
    checkArgument(
        !batches.confirmDuplicate(original, operation).undone(),
        "Epoch %s was committed as version %s, which a restore has undone; restore that version, or use a new checkpoint, from the input that the table lacks",
        number,
        original.getVersion());
    return true;
  }

  /** A checkpoint can be ahead of a replica that was promoted without a fence. */
  void checkPredecessor(BatchLookup batches) {
    if (getPromotedVersion(batches) > 0) {
      long nextNumber = findLastCommit(batches).map(last -> getNumber(last) + 1).orElse(0L);
      checkArgument(
          nextNumber >= number,
          "The table is a promoted replica, and lacks epoch %s of writerId=%s; rewind the stream's checkpoint to micro-batch %s if it has that file in offsets/, and otherwise use a new checkpoint, from the input that the table lacks",
          number - 1,
          getBatchId().writerId(),
          nextNumber);
    }
  }

  /** Includes the commits of Tablelog's own sink, unless this sink wrote an adjacent epoch last. */
  private Optional<BatchRecord> findLastCommit(BatchLookup batches) {
    Optional<BatchRecord> own =
        Transfers.awaitResult(batches.findLastBatch(getBatchId().writerId()));
    if (own.isPresent()
        && own.get().getSourceId().isEmpty()
        && getNumber(own.get()) >= number - 1) {
      return own;
    }
    Stream<BatchRecord> others =
        Transfers.runConcurrently(
                batches.listWriterIds(),
                BatchLookup.CONCURRENCY,
                writerId ->
                    batches.findLastBatch(writerId).thenCompose(last -> skipFence(batches, last)))
            .stream()
            .flatMap(Optional::stream)
            .filter(batch -> batch.getSourceId().startsWith(queryId + "/"));
    // Of equal numbers, the first wins, so a fence of this writer id yields to the epoch's commit.
    return Stream.concat(others, own.stream()).max(Comparator.comparingLong(SparkEpoch::getNumber));
  }

  /** Tablelog's sink ends a writer id with an empty batch, which is no micro-batch. */
  private static CompletableFuture<Optional<BatchRecord>> skipFence(
      BatchLookup batches, Optional<BatchRecord> last) {
    if (last.isEmpty() || !last.get().getSourceId().contains("/fence/")) {
      return completedFuture(last);
    }
    return getNumber(last.get()) == 0
        ? completedFuture(Optional.empty())
        : batches.findBatch(last.get().getKey().getWriterId(), getNumber(last.get()) - 1);
  }

  /** A checkpoint that has lost all of its offsets plans epoch 0 again, with more input. */
  private boolean hasSameRowCount(BatchLookup batches, BatchRecord original) {
    Entry entry = batches.readEntry(original.getVersion()).getEntry();
    return !original.getSourceId().isEmpty()
        || entry.getMembersCount() == 0
        || entry.getMembers(0).getAppendedRowCount() == rowCount;
  }

  /** Returns the last version before a promotion of this table's batch scope, or 0. */
  private long getPromotedVersion(BatchLookup batches) {
    TableHeader header = batches.head().getHeader();
    long firstVersion =
        BatchScopes.resolveKey(batches.createKey(getBatchId().writerId(), number), header)
            .getIncarnation();
    return header.getFormerIdentitiesList().stream()
        .filter(identity -> !identity.getWasDropped())
        .mapToLong(FormerIdentity::getLastVersion)
        .filter(version -> version >= firstVersion)
        .max()
        .orElse(0);
  }

  private static long getNumber(BatchRecord batch) {
    return batch.getKey().getBatchNumber();
  }
}
