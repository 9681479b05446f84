package io.tablelog.flink.sink.commit;

import io.tablelog.client.BatchId;
import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.flink.connection.JobFailures;
import io.tablelog.flink.sink.RunId;
import io.tablelog.flink.sink.TargetRead;
import java.util.List;

/**
 * Makes the only commit of a job serializable with the job's {@code reads} of the same table. The
 * commits of its other sinks do not conflict, because all of its reads precede them.
 */
public record ReadValidator(Table table, List<TargetRead> reads, RunId runId) {
  /**
   * Fails the job if the reads have changed up to the read version of {@code transaction}, and
   * records them, so that a later change conflicts with the commit of {@code batch}.
   */
  void validateReads(Transaction transaction, BatchId batch) {
    for (TargetRead read : reads) {
      Predicate filter = read.resolveFilter(transaction.getDefinition());
      try {
        checkUnchanged(read, filter, transaction.getSnapshot().getVersion());
      } catch (CommitConflictException | VersionUnavailableException e) {
        // An earlier attempt of the committer may have committed the batch before that change.
        if (table.findBatch(batch).isEmpty()) {
          throw JobFailures.createPermanentFailure(
              "The job's output depends on version %d of table %s, and was not committed. %s. Run the job again"
                  .formatted(read.version(), table.getName(), e.getMessage()),
              e);
        }
      }
      transaction.recordRead(filter);
    }
  }

  private void checkUnchanged(TargetRead read, Predicate filter, long throughVersion) {
    for (Change change : table.readChanges(read.version(), throughVersion, filter)) {
      HistoryEntry entry = change.entry();
      if (entry.kind() != HistoryEntry.Kind.COMPACTION
          && !(change.addedFiles().isEmpty() && change.removedFiles().isEmpty())
          && !isOfThisJob(entry)) {
        throw new CommitConflictException(
            "Version %d has a conflict with the rows that the job read".formatted(entry.version()),
            entry.version(),
            List.of());
      }
    }
  }

  private boolean isOfThisJob(HistoryEntry entry) {
    return entry.members().isEmpty()
        ? runId.isFinalSourceIdOfJob(entry.batch().sourceId())
        : entry.members().stream()
            .allMatch(member -> runId.isFinalSourceIdOfJob(member.batch().sourceId()));
  }

  /** Appends {@code files}, unless the reads have changed. */
  Committed appendFiles(List<DataFile> files, BatchId batch) {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.setOperation("append");
      transaction.setDefinitionCheck(DefinitionCheck.NONE);
      transaction.addFiles(files);
      while (true) {
        validateReads(transaction, batch);
        try {
          return transaction.commitBatch(batch);
        } catch (CommitConflictException conflict) {
          if (transaction.advanceReadVersion().isEmpty()) {
            throw conflict;
          }
        }
      }
    }
  }
}
