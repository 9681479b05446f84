package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.client.BatchId;
import io.tablelog.client.BatchReusedException;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.spark.write.QueryFingerprints.Fingerprint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;

/**
 * Derives a new checkpoint's writer id from the query's fingerprints, so that the same input cannot
 * be added a second time from another checkpoint. Once those rows are gone, the next checkpoint
 * takes the next generation of that id.
 */
final class GeneratedWriterIds {
  private static final String PREFIX = "spark-";

  private GeneratedWriterIds() {}

  /**
   * Chooses the writer id for micro-batch 0 of {@code query}. Changes nothing.
   *
   * @throws IllegalStateException if the table may have rows of an earlier generation
   */
  static WriterChange chooseWriter(StreamExecution query, Table table, MicroBatch batch) {
    List<Fingerprint> fingerprints = QueryFingerprints.computeFingerprints(query);
    if (fingerprints.isEmpty()) {
      return new WriterChange(batch.getDefaultWriterId(), List.of());
    }
    List<CommittedBatch> firstBatches = new ArrayList<>();
    List<SinkWriter> nextGenerations = new ArrayList<>();
    for (Fingerprint fingerprint : fingerprints) {
      List<CommittedBatch> generations = listFirstBatches(table, fingerprint.formatText());
      firstBatches.addAll(generations);
      firstBatches.addAll(listFirstBatchesWithOtherColumns(table, fingerprint));
      SinkCheckpoint next =
          new SinkCheckpoint(formatWriterId(fingerprint.formatText(), generations.size()), 0);
      nextGenerations.add(new SinkWriter(table, next, Optional.empty()));
    }
    SecondReleaseFingerprints.computeFingerprint(query)
        .ifPresent(fingerprint -> firstBatches.addAll(listFirstBatches(table, fingerprint)));
    firstBatches.sort(Comparator.comparingLong(CommittedBatch::version).reversed());

    // Loaded before the check, so that a fence fails if its writer commits after the check.
    Map<String, SinkWriter> formerWriters = new LinkedHashMap<>();
    for (CommittedBatch first : firstBatches) {
      List<SinkWriter> chain = loadChain(table, first);
      SinkWriter last = chain.get(chain.size() - 1);
      if (first.batch().sourceId().startsWith(batch.getSourceId())) {
        return new WriterChange(last.getId(), List.of());
      }
      formerWriters.putIfAbsent(last.getId(), last);
    }
    checkRowsRemoved(table, firstBatches);
    DefaultWriterIds.checkAllRegistered(table, batch);
    // The other generations consist of one fence, which names the id that the query uses.
    nextGenerations.forEach(next -> formerWriters.putIfAbsent(next.getId(), next));
    return new WriterChange(
        FirstReleaseSinks.allowsRollback(query)
            ? batch.getDefaultWriterId()
            : nextGenerations.get(0).getId(),
        List.copyOf(formerWriters.values()));
  }

  /**
   * Makes a generation of each fingerprint of {@code query} lead to the writer {@code start},
   * unless one does.
   */
  static void storeFingerprints(
      StreamExecution query, Table table, MicroBatch batch, SinkCheckpoint start) {
    for (Fingerprint parts : QueryFingerprints.computeFingerprints(query)) {
      String fingerprint = parts.formatText();
      int generation = 0;
      while (!start.writerId().contains(fingerprint)
          && !claimGeneration(
              table, BatchId.of(formatWriterId(fingerprint, generation), 0), batch, start)) {
        generation++;
      }
    }
  }

  private static boolean claimGeneration(
      Table table, BatchId first, MicroBatch batch, SinkCheckpoint start) {
    Optional<CommittedBatch> commit = table.findBatch(first);
    if (commit.isPresent()) {
      return loadChain(table, commit.get()).stream()
          .anyMatch(writer -> writer.getId().equals(start.writerId()));
    }
    try {
      WriterFence.commitFence(table, first, batch, start);
      return true;
    } catch (BatchReusedException e) {
      return false;
    }
  }

  /** Checks the generations that began with {@code firstBatches}, from the newest to the oldest. */
  private static void checkRowsRemoved(Table table, List<CommittedBatch> firstBatches) {
    if (firstBatches.isEmpty()) {
      return;
    }
    Snapshot head = table.getSnapshot();
    if (head.getRowCount() == 0) {
      return;
    }
    long emptyVersion = 0;
    for (CommittedBatch first : firstBatches) {
      List<SinkWriter> chain = loadChain(table, first);
      // Generations that storeFingerprints has added can have written concurrently.
      if (emptyVersion > 0 && findLastWrite(chain) < emptyVersion) {
        continue;
      }
      checkState(
          chain.stream().allMatch(SinkWriter::isUndone),
          "A query on the same source has written to table %s from another checkpoint, starting in version %s, so this one may write the same input again. If it is the same query, use that checkpoint, empty the table, or set a new writer-id to write the input again. If it is another query, give it its own writer-id",
          table.getName(),
          first.version());
      OptionalLong restore = table.findUndoingRestore(first.version());
      if (restore.isPresent()
          && restore.getAsLong() >= head.getOldestRetainedVersion()
          && table.getSnapshotAt(restore.getAsLong()).getRowCount() == 0) {
        emptyVersion = Math.max(emptyVersion, restore.getAsLong());
      }
    }
  }

  /** Returns the version of the last micro-batch of {@code chain}, or 0 if it has only fences. */
  private static long findLastWrite(List<SinkWriter> chain) {
    return chain.stream()
        .flatMap(writer -> writer.findLastMicroBatch().stream())
        .mapToLong(CommittedBatch::version)
        .max()
        .orElse(0);
  }

  private static List<SinkWriter> loadChain(Table table, CommittedBatch first) {
    return SinkWriter.loadChain(table, new SinkCheckpoint(first.batch().writerId(), 0));
  }

  /** Returns batch 0 of each generation. */
  private static List<CommittedBatch> listFirstBatches(Table table, String fingerprint) {
    return Stream.iterate(0, generation -> generation + 1)
        .map(generation -> table.findBatch(BatchId.of(formatWriterId(fingerprint, generation), 0)))
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .toList();
  }

  /** Another set of constant columns can be the result of an edit. */
  private static List<CommittedBatch> listFirstBatchesWithOtherColumns(
      Table table, Fingerprint fingerprint) {
    return table.listWriterIds(PREFIX + fingerprint.formatSourcePrefix()).stream()
        .filter(writerId -> !writerId.startsWith(PREFIX + fingerprint.formatColumnPrefix()))
        .flatMap(writerId -> table.findBatch(BatchId.of(writerId, 0)).stream())
        .toList();
  }

  private static String formatWriterId(String fingerprint, int generation) {
    return PREFIX + fingerprint + "-" + generation;
  }
}
